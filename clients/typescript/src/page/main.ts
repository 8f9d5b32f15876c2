import { Checker, linkOf, type State } from "./checker.js";
import { button, byId, download, html } from "./dom.js";
import { momentForm } from "./moment-form.js";
import { isFromServer, trustView, unusedNote } from "./trust-file.js";

/** All that the tab's history is told, so that a reload can be explained. */
const HAS_SUBJECT = "has subject";
/** The same, for the entry that a line of the changes adds, so that Back leads to the list. */
const AT_A_LINE = "at a line";

const home = location.protocol === "file:" ? null : new URL(".", location.href);
const outcome = byId("outcome", HTMLElement);
const assets = byId("assets", HTMLInputElement);
const saveTrust = byId("save-trust", HTMLButtonElement);
const useServed = byId("use-served", HTMLButtonElement);
const readPeriod = momentForm();
const checker = new Checker(home, history.state !== null, show);

function wayBack(): HTMLElement {
  const back = button("Back to the changes", "plain", () => {
    history.back();
  });
  return html("div", { class: "actions" }, back);
}

function show(view: HTMLElement, state: State): void {
  const [{ subject, trustFile }, link] = [state, linkOf(state)];
  const file = trustFile === "faulty" ? null : trustFile;
  const notes = state.unused === null ? [] : [unusedNote(state.unused, file)];
  outcome.replaceChildren(...notes, ...(state.list ? [wayBack()] : []), view);
  if (state.list && history.state !== AT_A_LINE) history.pushState(AT_A_LINE, "");
  else if (!state.list && subject !== null) history.replaceState(HAS_SUBJECT, "");
  byId("trust-in-use", HTMLElement).replaceChildren(
    html("div", { class: "prose" }, ...trustView(trustFile, home !== null)),
  );
  byId("assets-form", HTMLElement).hidden = link === null;
  byId("moment-form", HTMLElement).hidden = link === null;
  // What the user typed stays, so that a slip can be mended.
  if (link && assets.value === "") assets.value = link.assets.join(", ");
  useServed.hidden = home === null || trustFile === null || (file !== null && isFromServer(file));
  saveTrust.hidden = file === null || !isFromServer(file);
  saveTrust.onclick = () => {
    if (file) download("trust.json", file.text);
  };
  // Moving the focus is what tells a screen reader of the outcome.
  if (subject !== null || view.id === "failure" || file?.origin === "unconfirmed") view.querySelector("h1")?.focus();
}

function openLink(address: string): void {
  checker.openLink(address);
  // Only now, since that call still shows the last link's assets.
  assets.value = "";
  for (const id of ["at", "until"]) {
    byId(id, HTMLInputElement).value = "";
    byId(`${id}-remark`, HTMLElement).replaceChildren();
  }
}

/** The key leaves the address bar and the tab's history before anything else happens. */
function takeLinkFromAddressBar(): void {
  const { href, hash, pathname, search } = location;
  history.replaceState(null, "", pathname + search);
  byId("history-note", HTMLElement).hidden = hash === "";
  // A link that is cut just after its `#` has an empty `hash` too.
  if (href.includes("#")) openLink(href);
  else checker.update();
}

/**
 * A site that opens this page can hand it the link in a message, which no history records. It could as well have put
 * any link in the address, so its origin is not checked. As there, only the fragment counts.
 */
function askOpenerForLink(): void {
  const site = opener as Window | null;
  if (home === null || site === null) return;
  addEventListener("message", ({ source, data }) => {
    if (source === site && typeof data === "string" && URL.canParse(data)) openLink(home.href + new URL(data).hash);
  });
  site.postMessage("rootbook: send the link", "*");
}

function onSubmit(id: string, act: () => void): void {
  byId(id, HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    act();
  });
}

function onChoose(id: string, act: (files: [File, ...File[]]) => void): void {
  const input = byId(id, HTMLInputElement);
  input.addEventListener("change", () => {
    const [file, ...others] = Array.from(input.files ?? []);
    // Otherwise choosing the same file again, once mended, would be no change.
    input.value = "";
    if (file) act([file, ...others]);
  });
}

onSubmit("assets-form", () => {
  checker.askAbout(assets.value);
});
onSubmit("moment-form", () => {
  const period = readPeriod();
  if (period) checker.askAt(period, assets.value);
});
onSubmit("link-form", () => {
  const input = byId("link", HTMLInputElement);
  openLink(input.value);
  input.value = "";
});
onChoose("receipt-file", (files) => {
  checker.openFiles(files);
});
onChoose("trust-file", ([file]) => {
  checker.useTrustFile(file);
});
useServed.addEventListener("click", () => {
  checker.useServedTrustFile();
});

addEventListener("dragover", (event) => {
  if (!event.dataTransfer?.types.includes("Files")) return;
  event.preventDefault();
  document.body.classList.add("dropping");
});
addEventListener("dragleave", () => {
  document.body.classList.remove("dropping");
});
addEventListener("drop", (event) => {
  document.body.classList.remove("dropping");
  const files = Array.from(event.dataTransfer?.files ?? []);
  if (files.length === 0) return;
  event.preventDefault();
  checker.openFiles(files);
});

byId("independence", HTMLElement).hidden = home === null;
byId("provenance", HTMLElement).textContent = home ? `Served by ${home.host}` : "Your saved copy";
addEventListener("popstate", () => {
  checker.returnToList();
});
addEventListener("hashchange", takeLinkFromAddressBar);
if (location.hash === "") askOpenerForLink();
takeLinkFromAddressBar();
