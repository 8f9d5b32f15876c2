// The form in which a user names an earlier time.
import { byId, html, note } from "./dom.js";
import type { Period } from "./link.js";
import { asTimeMs, localInstants, parseWallTime } from "./times.js";
import { moment } from "./words.js";

/** A date and a time, and under them any question about what they mean. */
class TimeField {
  private readonly input: HTMLInputElement;
  private readonly remark: HTMLElement;

  constructor(
    id: string,
    private readonly zone: HTMLSelectElement,
  ) {
    this.input = byId(id, HTMLInputElement);
    this.remark = byId(`${id}-remark`, HTMLElement);
    for (const source of [this.input, zone])
      source.addEventListener("input", () => {
        this.remark.replaceChildren();
      });
  }

  get isEmpty(): boolean {
    return this.input.value === "";
  }

  object(text: string): null {
    this.remark.replaceChildren(note("caution", text));
    return null;
  }

  /** Null if the user has yet to mend or settle it. */
  read(): bigint | null {
    const wallMs = parseWallTime(this.input.value);
    if (wallMs === null) return this.object("This is not a date and a time.");
    const instants = (this.zone.value === "UTC" ? [wallMs] : localInstants(wallMs)).map(asTimeMs);
    const [first, second] = instants;
    if (first === undefined) return this.object("There was no such time here: the clocks went forward over it.");
    if (second === undefined) return first;
    const chosen = this.remark.querySelector<HTMLInputElement>(":checked");
    if (chosen) return BigInt(chosen.value);
    const choice = (timeMs: bigint) =>
      html("label", {}, html("input", { type: "radio", name: this.remark.id, value: `${timeMs}` }), moment(timeMs));
    this.object("This time came twice, because the clocks went back. Which do you mean?");
    this.remark.append(...instants.map(choice));
    return null;
  }
}

/** Gives a function that reads the form. That gives null, and shows why, if the form is not yet in order. */
export function momentForm(): () => Period | null {
  const zone = byId("zone", HTMLSelectElement);
  const { timeZone } = Intl.DateTimeFormat().resolvedOptions();
  if (timeZone !== "UTC") {
    zone.prepend(html("option", { value: "local" }, timeZone.replaceAll("_", " ")));
    zone.value = "local";
  }
  const from = new TimeField("at", zone);
  const to = new TimeField("until", zone);
  return () => {
    const at = from.read();
    const until = to.isEmpty ? null : to.read();
    if (at === null || (until === null && !to.isEmpty)) return null;
    return until !== null && until < at ? to.object("This must not be before the earlier time.") : { at, until };
  };
}
