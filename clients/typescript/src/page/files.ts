import { html, quoted, verdict } from "./dom.js";
import { failureView } from "./notices.js";
import { summaryCard, type Result } from "./result.js";
import { count } from "./words.js";

export interface Checked {
  name: string;
  outcome: PromiseSettledResult<Result>;
}

/** The card that the file would get alone, under its name. The page has one heading, and one of each id. */
function fileCard({ name, outcome }: Checked): HTMLElement {
  const card = outcome.status === "fulfilled" ? summaryCard(outcome.value, null) : failureView(outcome.reason, null);
  card.removeAttribute("id");
  card.querySelectorAll("h1, h2").forEach((heading) => {
    heading.replaceWith(html(heading.tagName === "H1" ? "h2" : "h3", {}, heading.textContent));
  });
  card.prepend(html("p", { class: "file-name" }, quoted(name)));
  return card;
}

function kindOf(files: Checked[]): string {
  const statements = files.filter(({ outcome }) => outcome.status === "fulfilled" && outcome.value.statement);
  if (statements.length === 0) return "receipts";
  return statements.length === files.length ? "statements" : "files";
}

/** A verdict for each of several files, the failures first. */
export function filesView(files: Checked[]): HTMLElement {
  const failed = files.filter(({ outcome }) => outcome.status === "rejected");
  const passed = files.filter(({ outcome }) => outcome.status === "fulfilled");
  const cards = [...failed, ...passed].map(fileCard);
  const isDoubtful = cards.some((card) => card.querySelector(".verdict .caution"));
  const heading =
    failed.length === 0
      ? verdict(
          isDoubtful ? "caution" : "good",
          `All ${files.length} ${kindOf(passed)} are genuine`,
          "Each is shown below.",
        )
      : verdict(
          cards.some((card) => card.querySelector(".verdict .bad")) ? "bad" : "caution",
          `${failed.length} of ${count(files.length, "file")} did not pass`,
          "Rely only on those that are called genuine below.",
        );
  return html("div", { id: "files" }, html("section", { class: "card" }, heading), ...cards);
}
