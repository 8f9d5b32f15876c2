export type Child = Node | string | null;
type Attributes = Record<string, string | number>;

function fill<T extends Element>(element: T, attributes: Attributes, children: Child[]): T {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  for (const child of children) if (child !== null) element.append(child);
  return element;
}

/** Strings become text nodes. The page never parses markup, and its policy forbids it to. */
export function html<K extends keyof HTMLElementTagNameMap>(tag: K, attributes: Attributes, ...children: Child[]) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg<K extends keyof SVGElementTagNameMap>(tag: K, attributes: Attributes, ...children: Child[]) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function byId<T extends HTMLElement>(id: string, type: new () => T): T {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`the page has no ${type.name} called ${id}`);
  return element;
}

export function button(label: string, style: "primary" | "plain" | "link", onClick: () => void): HTMLButtonElement {
  const element = html("button", { type: "button", class: style }, label);
  element.addEventListener("click", onClick);
  return element;
}

// A space can be seen only where it stands alone between other characters.
const UNSEEN = /(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]|(?<![^ ]) | (?![^ ])/gu;
const LONGEST_QUOTE = 300;

/**
 * Somebody else's words. Characters that hide, or that reorder their neighbours, are spelled out, so that
 * they can neither pass one name off as another nor rearrange the page's own sentence.
 */
export function quoted(text: string): HTMLElement {
  const kept = text.length > LONGEST_QUOTE ? `${text.slice(0, LONGEST_QUOTE)}…` : text;
  const spell = (character: string) =>
    `‹U+${(character.codePointAt(0) ?? 0).toString(16).toUpperCase().padStart(4, "0")}›`;
  return html("bdi", {}, kept.replace(UNSEEN, spell));
}

export type Tone = "good" | "caution" | "bad" | "quiet";

const ICONS: Record<Tone, string> = {
  good: "M7 12.5l3.5 3.5L17 9",
  caution: "M12 7v6m0 4v.01",
  bad: "M8.5 8.5l7 7m0-7l-7 7",
  quiet: "M8 12h8",
};

/** The words beside an icon always say the same, so it is hidden from screen readers. */
export function icon(tone: Tone): SVGElement {
  const shapes = [svg("circle", { cx: 12, cy: 12, r: 12 }), svg("path", { d: ICONS[tone] })];
  return svg("svg", { class: `icon ${tone}`, viewBox: "0 0 24 24", "aria-hidden": "true" }, ...shapes);
}

export function card(id: string, title: string, ...children: Child[]): HTMLElement {
  const heading = html("h2", { id: `${id}-title` }, title);
  return html("section", { id, class: "card", "aria-labelledby": heading.id }, heading, ...children);
}

export function note(tone: Tone, ...children: Child[]): HTMLElement {
  return html("div", { class: `note ${tone}` }, icon(tone), html("p", {}, ...children));
}

export function verdict(tone: Tone, title: string, ...children: Child[]): HTMLElement {
  const heading = html("h1", { tabindex: -1 }, title);
  return html("div", { class: "verdict" }, icon(tone), html("div", {}, heading, html("p", {}, ...children)));
}

export function download(name: string, json: string): void {
  const url = URL.createObjectURL(new Blob([json], { type: "application/json" }));
  html("a", { href: url, download: name }).click();
  // Some browsers read the blob only once the user has chosen a folder.
  setTimeout(() => {
    URL.revokeObjectURL(url);
  }, 600_000);
}
