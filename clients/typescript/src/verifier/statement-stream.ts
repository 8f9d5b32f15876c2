import { sha256 } from "@noble/hashes/sha2.js";
import { ChangeList } from "./changes.js";
import { asList, asObject, parseJson } from "./json.js";
import { demand, Refusal } from "./refusal.js";

// Anywhere but at a statement's top level this is an unknown field, which is refused later.
const START_OF_LINES = /"changes"[ \t\r\n]*:[ \t\r\n]*\[/;
/** Of the text outside the lines, or of one line. */
const MOST_CHARACTERS = 256 << 20;
/** A start that is stretched over more is not noticed, and the lines are then read all at once. */
const OVERLAP = 256;

/** Reads a JSON object in pieces. It keeps only a digest of any `changes`, so a statement may be of any length. */
export class StatementReader {
  private readonly decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
  private readonly list = new ChangeList();
  private readonly digest = sha256.create();
  private place: "before" | "inside" | "after" = "before";
  private outside = "";
  private pending = "";

  feed(bytes: Uint8Array): void {
    this.take(bytes, true);
  }

  end(): { fields: Record<string, unknown>; list: ChangeList; linesDigest: Uint8Array } {
    this.take(new Uint8Array(), false);
    const fields = asObject(parseJson(this.outside + this.pending), "the file");
    if ("changes" in fields) this.push(asList(fields.changes, "changes"));
    return { fields, list: this.list, linesDigest: this.digest.digest() };
  }

  private take(bytes: Uint8Array, stream: boolean): void {
    let text: string;
    try {
      text = this.decoder.decode(bytes, { stream });
    } catch {
      throw new Refusal("the file is not UTF-8");
    }
    if (this.place === "before") text = this.takeStart(this.pending + text);
    if (this.place === "inside") text = this.takeLines(text);
    this.outside += text;
    demand(this.outside.length + this.pending.length <= MOST_CHARACTERS, "the file is too large");
  }

  /** Each of these two gives what is left for the next place. */
  private takeStart(text: string): string {
    const start = START_OF_LINES.exec(text);
    const cut = start ? start.index + start[0].length : Math.max(0, text.length - OVERLAP);
    this.outside += text.slice(0, cut);
    this.pending = start ? "" : text.slice(cut);
    if (!start) return "";
    this.place = "inside";
    return text.slice(cut);
  }

  /** No sound line has a bracket or a brace in a string, so a cut at one spoils none. */
  private takeLines(text: string): string {
    const end = text.indexOf("]");
    const cut = end >= 0 ? end : text.lastIndexOf("}") + 1;
    if (end >= 0 || cut > 0) {
      // The zero stands for the lines so far, so that the comma after them is checked too.
      const soFar = this.list.count > 0 ? "0 " : "";
      const lines = asList(parseJson(`[${soFar}${this.pending}${text.slice(0, cut)}]`), "changes");
      this.push(lines.slice(soFar ? 1 : 0));
      this.pending = "";
    }
    if (end < 0) {
      this.pending += text.slice(cut);
      return "";
    }
    this.place = "after";
    return text.slice(cut);
  }

  private push(lines: unknown[]): void {
    for (const line of lines) this.digest.update(this.list.push(line).bytes);
  }
}
