import { countsFor, fewestNamesOnAnySlice, type Attested, type Tally, type Vote } from "../verifier/attested.js";
import { countsAt, DUE_FROM, type Trust } from "../verifier/trust.js";
import { card, html, icon, quoted } from "./dom.js";
import { EARLIER_TERM, LEFT_GROUP } from "./earlier-trust.js";
import { count, requirement } from "./words.js";

/** A longer list starts folded away. */
const FEW = 8;

export function tallyList(tallies: Tally[]): HTMLElement {
  const items = tallies.map((tally) =>
    html(
      "li",
      {},
      icon(tally.names >= tally.atLeast ? "good" : "bad"),
      html("span", {}, "At least ", ...requirement(tally)),
      html("b", {}, `${tally.names} cosigned`),
    ),
  );
  return html("ul", { class: "rows tallies" }, ...items);
}

function auditorRow(name: string, votes: Vote[], sliceBits: number): HTMLElement {
  const groups = new Set(
    votes
      .flatMap(({ auditor }) => auditor.groups)
      .filter((group) => ![DUE_FROM, EARLIER_TERM, LEFT_GROUP].some((mark) => mark.test(group))),
  );
  const tags = [...groups].map((group) => html("span", { class: "tag" }, quoted(group)));
  const checked = votes.every((vote) => countsFor({ open: true, group: null }, vote)) ? "root and totals" : "root";
  const scope = fewestNamesOnAnySlice(votes, sliceBits) > 0 ? "" : ", in part";
  return html(
    "li",
    {},
    html("span", { class: "name" }, quoted(name), ...tags),
    html("small", {}, `checked ${checked}${scope}`),
  );
}

export function auditorsCard({ header, votes, tallies }: Attested, trust: Trust): HTMLElement {
  const serving = trust.auditors.filter((auditor) => countsAt(auditor, header.batch));
  const byName = new Map(serving.map(({ name }): [string, Vote[]] => [name, []]));
  for (const vote of votes) byName.get(vote.auditor.name)?.push(vote);
  const signed = [...byName].filter(([, own]) => own.length > 0);
  const silent = [...byName].filter(([, own]) => own.length === 0);
  const rows = [
    ...signed.map(([name, own]) => auditorRow(name, own, header.sliceBits)),
    ...silent.map(([name]) => html("li", { class: "silent" }, quoted(name), html("small", {}, "not in this receipt"))),
  ];
  const list = html(
    "details",
    rows.length <= FEW ? { open: "" } : {},
    html("summary", {}, `Who cosigned: ${signed.length} of ${count(rows.length, "auditor")}`),
    html("ul", { class: "rows names" }, ...rows),
  );
  return card(
    "auditors",
    "Auditors",
    html("p", {}, "Each one replays the changes to the books, and cosigns only if it reaches the same root."),
    tallyList(tallies),
    list,
  );
}
