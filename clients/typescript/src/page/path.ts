import { bitOf } from "../verifier/commitment.js";
import type { ProofNode } from "../verifier/proof.js";
import type { Proven, ProvenEntry } from "../verifier/receipt.js";
import { card, html, svg } from "./dom.js";
import { count, shortHex } from "./words.js";

const WIDTH = 320;
const HASH_COLUMN = 70;
const MARGIN = 44;
const ROW = 17;
const WIDEST_TURN = 24;

/** One inner node on the way down. `turn` is -1 for left and 1 for right. */
interface Fork {
  hash: Uint8Array;
  turn: number;
  isOtherSideEmpty: boolean;
}

function walk(tree: ProofNode, path: Uint8Array): { forks: Fork[]; end: ProofNode } {
  const forks: Fork[] = [];
  let node = tree;
  while (node.kind === "inner") {
    const goesRight = bitOf(path, forks.length) === 1;
    const [next, other] = goesRight ? [node.right, node.left] : [node.left, node.right];
    forks.push({ hash: node.hash, turn: goesRight ? 1 : -1, isOtherSideEmpty: other.kind === "empty" });
    node = next;
  }
  return { forks, end: node };
}

/** Where each node of the walk goes, from the root to the end, scaled so that any walk fits. */
function layOut(forks: Fork[]): { turnWidth: number; pointAt: (depth: number) => [number, number] } {
  let offset = 0;
  const offsets = [0, ...forks.map(({ turn }) => (offset += turn))];
  const [least, most] = [Math.min(...offsets), Math.max(...offsets)];
  const room = WIDTH - HASH_COLUMN;
  const turnWidth = Math.min(WIDEST_TURN, (room - 2 * MARGIN) / (most - least + 1));
  const left = room / 2 - (turnWidth * (least + most)) / 2;
  return { turnWidth, pointAt: (depth) => [left + turnWidth * (offsets[depth] ?? 0), 34 + ROW * depth] };
}

function draw({ tree }: Proven, { asset, balance, path }: ProvenEntry): HTMLElement {
  const { forks, end } = walk(tree, path);
  const { turnWidth, pointAt } = layOut(forks);
  const hashAt = (y: number, hash: Uint8Array) => svg("text", { class: "hash", x: WIDTH, y: y + 4 }, shortHex(hash));

  const branches = forks.map(({ hash, turn, isOtherSideEmpty }, depth) => {
    const [x, y] = pointAt(depth);
    const [sideX, sideY] = [x - turn * turnWidth, y + ROW - 6];
    return svg(
      "g",
      { class: "fork" },
      svg("path", { class: "twig", d: `M${x} ${y}L${sideX} ${sideY}` }),
      isOtherSideEmpty ? null : svg("path", { class: "others", d: `M${sideX} ${sideY - 1}l6 10h-12z` }),
      hashAt(y, hash),
    );
  });
  const points = Array.from({ length: forks.length + 1 }, (_, depth) => pointAt(depth));
  const [[rootX, rootY], [endX, endY]] = [pointAt(0), pointAt(forks.length)];
  const steps = count(forks.length, "step");
  const drawing = svg(
    "svg",
    {
      class: "tree",
      viewBox: `0 0 ${WIDTH} ${endY + 36}`,
      role: "img",
      "aria-label": `${steps} join ${asset} to the root`,
    },
    ...branches,
    svg("polyline", { class: "trail", points: points.join(" ") }),
    ...points.map(([cx, cy]) => svg("circle", { class: "joint", cx, cy, r: 3 })),
    svg("circle", { class: "joint", cx: rootX, cy: rootY, r: 7 }),
    svg("text", { class: "label", x: rootX, y: rootY - 16 }, "Signed root"),
    svg("rect", {
      class: balance === null ? "vacant" : "joint",
      x: endX - 7,
      y: endY - 7,
      width: 14,
      height: 14,
      rx: 4,
    }),
    svg("text", { class: "label", x: endX, y: endY + 27 }, balance === null ? "Not here" : "Balance"),
    end.kind === "leaf" ? hashAt(endY, end.hash) : null,
  );
  const found = end.kind === "leaf" ? "another entry" : "nothing";
  const start =
    balance === null
      ? `The only place where a balance of ${asset} could be holds ${found}.`
      : `The ${asset} balance is at the bottom.`;
  const caption = `${start} This device hashed it together with everyone else's, the grey triangles, and in ${steps} reached the root that was signed.`;
  return html("figure", {}, drawing, html("figcaption", {}, caption));
}

export function pathCard(proven: Proven): HTMLElement {
  const { entries } = proven;
  const figure = html("div", {});
  const picker = html("select", {}, ...entries.map(({ asset }) => html("option", {}, asset)));
  const redraw = () => {
    figure.replaceChildren(draw(proven, entries[picker.selectedIndex] as ProvenEntry));
  };
  picker.selectedIndex = Math.max(
    0,
    entries.findIndex(({ balance }) => balance !== null),
  );
  picker.addEventListener("change", redraw);
  redraw();
  return card(
    "path",
    "The path to the root",
    entries.length > 1 ? html("label", { class: "picker" }, "Asset", picker) : null,
    figure,
  );
}
