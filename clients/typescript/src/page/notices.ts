import { TooFewCosigners, UnlistedSigner } from "../verifier/attested.js";
import { Refusal } from "../verifier/refusal.js";
import { tallyList } from "./auditors.js";
import { button, byId, html, note, quoted, verdict, type Child } from "./dom.js";
import { fileBeforeKeyChange } from "./earlier-trust.js";
import { causeOf, EXPLANATIONS, Failure, type Cause, type Explanation } from "./failure.js";

/** What can be done about a link that has been checked. */
export interface Retries {
  again: () => void;
  newest: () => void;
  atBatch: (batch: bigint) => void;
}

export function prompt(title: string, text: string, action: Child = null): HTMLElement {
  return html("section", { class: "opening" }, html("h1", { tabindex: -1 }, title), html("p", {}, text), action);
}

export function trustFilePrompt(): HTMLElement {
  const choose = button("Choose it", "primary", () => {
    byId("trust-file", HTMLInputElement).click();
  });
  return prompt(
    "Now choose your trust file",
    "It says whose signatures to believe, so nothing can be checked without it.",
    choose,
  );
}

export function unconfirmedPrompt(confirm: () => void): HTMLElement {
  return prompt(
    "Is this your own trust file?",
    "That file says whose signatures to believe, so whoever made it can make any receipt pass. Confirm it only if it came from an auditor or regulator, or you saved it yourself. Then open your link or a receipt.",
    button("Yes, I trust it", "primary", confirm),
  );
}

export function progress(text: string): HTMLElement {
  return html("section", { class: "card progress", role: "status" }, html("span", { class: "spinner" }), text);
}

function explain(error: unknown, source: "server" | "file"): Explanation & { cause: Cause } {
  let cause = error instanceof Failure ? error.kind : "unexpected";
  if (error instanceof Refusal) cause = causeOf(error.kind, source);
  let particulars = error instanceof Failure ? error.particulars : "";
  if (error instanceof UnlistedSigner) {
    cause = "retired key";
    particulars = fileBeforeKeyChange(error.batch);
  }
  const general: Explanation = { ...EXPLANATIONS[cause] };
  // No wait gives a saved file more cosignatures.
  if (cause === "too few cosigners" && source === "file")
    general.next =
      "Treat it as unconfirmed. Check it against the newest trust file. If a cosigner's key was stolen since, get a new receipt with your link.";
  return { ...general, cause, meaning: `${general.meaning} ${particulars}`.trim() };
}

/** For a part of a result that a server failed to give. */
export function failureNote(error: unknown): HTMLElement {
  const { cause, title, meaning, next } = explain(error, "server");
  const view = note(error instanceof Refusal ? "bad" : "caution", html("b", {}, `${title}. `), `${meaning} ${next}`);
  view.dataset.cause = cause;
  return view;
}

/** `retries` is null unless a server was being asked. */
export function failureView(error: unknown, retries: Retries | null): HTMLElement {
  const { cause, title, meaning, next, isPassing, isAboutWhen, isAboutTrustFile, isAboutAge } = explain(
    error,
    retries ? "server" : "file",
  );
  const detail = error instanceof Error ? error.message : String(error);
  return html(
    "section",
    { id: "failure", class: "card", "data-cause": cause },
    verdict(isPassing || isAboutWhen || isAboutTrustFile || isAboutAge ? "caution" : "bad", title, meaning),
    error instanceof TooFewCosigners ? tallyList(error.tallies) : null,
    html("h2", {}, "What to do"),
    html("p", {}, next),
    html(
      "div",
      { class: "actions" },
      retries && isAboutWhen ? button("Check the newest batch", "primary", retries.newest) : null,
      retries && (isPassing || cause === "false answer")
        ? button("Try again", isAboutWhen ? "plain" : "primary", retries.again)
        : null,
    ),
    detail === ""
      ? null
      : html("details", {}, html("summary", {}, "Technical detail"), html("code", {}, quoted(detail))),
  );
}
