import { equal } from "../verifier/bytes.js";
import { asObject, decodeText, parseJson } from "../verifier/json.js";
import { demand, Refusal, unlessRefused } from "../verifier/refusal.js";
import { parseTrust, type LedgerKey } from "../verifier/trust.js";
import { hasStrictEd25519, runInBrowser } from "../verifier/webcrypto.js";
import { blameOutdated, isRetired, withRetiredKeys } from "./earlier-trust.js";
import { Failure } from "./failure.js";
import { filesView } from "./files.js";
import { parseAssets, parseLink, type Link, type Period } from "./link.js";
import { fetchProvenAt } from "./moment.js";
import { fromAnyServer } from "./network.js";
import { failureView, progress, prompt, trustFilePrompt, unconfirmedPrompt, type Retries } from "./notices.js";
import { MOST_JSON_BYTES } from "./receipts.js";
import { resultView } from "./result.js";
import { checkSavedFile } from "./saved-file.js";
import { fetchProven, fetchTrustFile } from "./server.js";
import { fetchStatement } from "./statement.js";
import { isFromServer, readTrustFile, type TrustFile, type Unused } from "./trust-file.js";

/** A file that should be a receipt: its text, or why it has none. */
interface Offered {
  name: string;
  text: string | Failure;
}

/** All that the page knows. It lives in this tab's memory, and is stored nowhere. */
export interface State {
  /** A link, or one or more receipts. */
  subject: Link | Offered[] | null;
  /** Once the user has offered a trust file, even a faulty one, the exchange's is used only if they ask. */
  trustFile: TrustFile | "faulty" | null;
  /** A trust file that the latest action offered as a receipt, and that was passed over. */
  unused: Unused | null;
  /** The list of changes from which the user went to one of its lines. */
  list: { link: Link; view: HTMLElement } | null;
}

export function linkOf({ subject }: State): Link | null {
  return Array.isArray(subject) ? null : subject;
}

type Change = (state: State) => Promise<void> | void;

function isSilence(error: unknown): boolean {
  return error instanceof Failure && ["unreachable", "unavailable"].includes(error.kind);
}

async function demandCapableBrowser(): Promise<void> {
  if (!isSecureContext) throw new Failure("insecure context");
  if (!(await hasStrictEd25519())) throw new Failure("no ed25519");
}

async function readText(file: File, cause: "bad file" | "bad trust file"): Promise<string> {
  if (file.size > MOST_JSON_BYTES) throw new Failure(cause, `the file is over ${MOST_JSON_BYTES >> 20} MiB`);
  try {
    return decodeText(new Uint8Array(await file.arrayBuffer()));
  } catch (error) {
    throw new Failure(cause, String(error));
  }
}

function typedAssets(text: string): string[] {
  try {
    return parseAssets(text);
  } catch (error) {
    throw error instanceof Refusal ? new Failure("bad assets", error.message) : error;
  }
}

async function takeTrustFile(state: State, file: File, origin: "chosen" | "unconfirmed"): Promise<void> {
  state.trustFile = origin === "chosen" ? "faulty" : null;
  state.trustFile = readTrustFile(await readText(file, "bad trust file"), file.name, origin);
}

/** A visit that looked back past a change of key saves two, of which one has the other's keys too. */
async function severalTrustFiles(files: File[]): Promise<Failure> {
  const texts = await Promise.all(files.map((file) => readText(file, "bad trust file")));
  const trusts = texts.map((text) => unlessRefused(() => parseTrust(text)));
  const wider = files.filter((_, index) => trusts[index]?.ledgerKeys.some(isRetired));
  const names = wider.map(({ name }) => name).join(" and ");
  const advice = `If you saved it yourself, ${names} is the one for batches from before a change of key.`;
  return new Failure("several trust files", "", wider.length === 1 ? advice : "");
}

async function checkReceipts(files: Offered[], trustFile: TrustFile): Promise<HTMLElement> {
  const [only, other] = files;
  if (only && !other) return resultView(await checkSavedFile(only.text, trustFile), null);
  const outcomes = await Promise.allSettled(files.map(({ text }) => checkSavedFile(text, trustFile)));
  return filesView(outcomes.map((outcome, index) => ({ name: files[index]?.name ?? "", outcome })));
}

/** Takes what the user gives, checks it, and shows the outcome of the latest action only. */
export class Checker {
  private readonly state: State = { subject: null, trustFile: null, unused: null, list: null };
  private changes: Promise<unknown> = Promise.resolve();
  private latest = 0;
  private shown: HTMLElement | null = null;
  /** As published, so never with retired keys. */
  private lastServed: TrustFile | null = null;
  /** With the retired ones, as the server that served the page last gave them. */
  private lastKeys: LedgerKey[] | null = null;
  private readonly retries: Retries = {
    again: () => {
      this.update(undefined, this.state.list);
    },
    newest: () => {
      this.amendLink(() => ({ batch: null, at: null, until: null }));
    },
    atBatch: (batch) => {
      const link = linkOf(this.state);
      const list = link && this.shown && { link, view: this.shown };
      this.amendLink(() => ({ batch, at: null, until: null }), list);
    },
  };

  /**
   * @param home The proof server that served the page, or null for a saved copy.
   * @param hasLostResult This tab showed a result before it was reloaded.
   */
  constructor(
    private readonly home: URL | null,
    private readonly hasLostResult: boolean,
    private readonly show: (view: HTMLElement, state: State) => void,
  ) {}

  openLink(address: string): void {
    this.update(async (state) => {
      state.subject = null;
      state.subject = await runInBrowser(parseLink(address.trim()));
    });
  }

  askAbout(assets: string): void {
    this.amendLink(() => ({ assets: typedAssets(assets) }));
  }

  askAt(period: Period, assets: string): void {
    this.amendLink(() => ({ batch: null, ...period, assets: typedAssets(assets) }));
  }

  useTrustFile(file: File): void {
    this.update((state) => takeTrustFile(state, file, "chosen"));
  }

  useServedTrustFile(): void {
    this.update((state) => {
      state.trustFile = null;
    });
  }

  /**
   * A receipt may come with the trust file to check it by, so each file is told by what it holds. Whoever sent the
   * receipt may have sent that too, so it counts only once the user confirms it, and replaces none that is in use.
   */
  openFiles(files: File[]): void {
    this.update(async (state) => {
      const [receipts, trustFiles]: [Offered[], File[]] = [[], []];
      for (const file of files) {
        const text = await readText(file, "bad file").catch((failure: unknown) => failure as Failure);
        const isTrustFile =
          typeof text === "string" && unlessRefused(() => "ledger_keys" in asObject(parseJson(text), "the file"));
        if (isTrustFile) trustFiles.push(file);
        else receipts.push({ name: file.name, text });
      }
      if (receipts.length > 0) state.subject = receipts;
      const [trustFile, another] = trustFiles;
      if (another) throw await severalTrustFiles(trustFiles);
      if (!trustFile) return;
      const held = state.trustFile;
      if (!this.home && (held === null || (held !== "faulty" && held.origin === "unconfirmed"))) {
        await takeTrustFile(state, trustFile, "unconfirmed");
        return;
      }
      const text = await readText(trustFile, "bad trust file");
      state.unused = { name: trustFile.name, ledger: unlessRefused(() => parseTrust(text))?.ledger ?? null };
    });
  }

  /** Shows the list as it was left, with the rows that had been unfolded. */
  returnToList(): void {
    const { list } = this.state;
    if (!list) return;
    const turn = ++this.latest;
    this.changes = this.changes.then(() => {
      if (turn !== this.latest) return;
      Object.assign(this.state, { subject: list.link, list: null });
      this.shown = list.view;
      this.show(list.view, this.state);
    });
  }

  update(change: Change = () => undefined, list: State["list"] = null): void {
    const turn = ++this.latest;
    this.state.list = list;
    const show = (view: HTMLElement) => {
      if (turn !== this.latest) return;
      this.shown = view;
      this.show(view, this.state);
    };
    show(progress("Checking the proof and the auditors' signatures…"));
    // Changes apply in the order of the user's actions, however long each takes to read.
    const changed = this.changes.then(demandCapableBrowser).then(() => {
      this.state.unused = null;
      return change(this.state);
    });
    this.changes = changed.catch(() => undefined);
    changed
      .then(() => this.check())
      .then(show, (error: unknown) => {
        show(this.explain(error));
      });
  }

  private amendLink(amendment: () => Partial<Link>, list: State["list"] = null): void {
    this.update((state) => {
      const link = linkOf(state);
      if (link) state.subject = { ...link, ...amendment() };
    }, list);
  }

  private explain(error: unknown): HTMLElement {
    const isOfFile = Array.isArray(this.state.subject) && error instanceof Refusal;
    return failureView(error, isOfFile ? null : this.retries);
  }

  private takesServedTrustFile(): boolean {
    const { trustFile } = this.state;
    return trustFile === null || (trustFile !== "faulty" && isFromServer(trustFile));
  }

  /** For each check, since auditors and keys change while a tab stays open. */
  private async servedTrustFile(home: URL): Promise<TrustFile> {
    const link = linkOf(this.state);
    try {
      const text = await fetchTrustFile(home, "published", this.lastServed && link);
      this.lastServed = readTrustFile(text, home.host, "served");
      return this.lastServed;
    } catch (error) {
      // A receipt, or a link to another proof server, needs nothing more of this one.
      const isNeeded = link?.server.href === home.href && link.others.length === 0;
      if (!isSilence(error) || isNeeded || this.lastServed === null) throw error;
      return { ...this.lastServed, origin: "earlier" };
    }
  }

  private async check(): Promise<HTMLElement> {
    if (this.home && this.takesServedTrustFile()) {
      const served = await this.servedTrustFile(this.home);
      // The user may have chosen their own meanwhile.
      if (this.takesServedTrustFile()) this.state.trustFile = served;
    }
    const { subject, trustFile } = this.state;
    if (trustFile !== "faulty" && trustFile?.origin === "unconfirmed") {
      return unconfirmedPrompt(() => {
        this.update((state) => {
          state.trustFile = { ...trustFile, origin: "chosen" };
        });
      });
    }
    if (subject === null && this.hasLostResult) {
      return prompt(
        "Open your link or receipt again",
        "For your privacy this page stores nothing, so your result went when the page was left or reloaded. Next time, “Check again” refreshes it.",
      );
    }
    if (subject === null) {
      return prompt(
        "Is your balance in the books?",
        "Open the link that your exchange gave you, or a receipt that you saved. The check runs on this device, and your proof key never leaves it.",
      );
    }
    if (trustFile === null || trustFile === "faulty") return trustFilePrompt();
    if (Array.isArray(subject)) return checkReceipts(subject, trustFile);
    if (subject.assets.length === 0) {
      return prompt(
        "Which assets do you hold?",
        "For your privacy, nothing lists an account's assets. Name each one that you want to check.",
      );
    }
    try {
      return await fromAnyServer(subject, (link) => this.checkLink(link, trustFile));
    } catch (error) {
      const mayNeedRetiredKey = error instanceof Refusal && ["untrusted", "uncertified"].includes(error.kind);
      const { home } = this;
      // A retired key's thief must not be believed, so it counts only for a link to the server that vouches for it.
      if (!mayNeedRetiredKey || !home || subject.server.href !== home.href || !isFromServer(trustFile))
        throw blameOutdated(trustFile, error);
      const wider = withRetiredKeys(trustFile, await this.allKeys(home, subject));
      if (!wider) throw error;
      return fromAnyServer(subject, (link) => this.checkLink(link, wider));
    }
  }

  /** Anybody can name other servers in a link, so those are never asked for keys. */
  private async allKeys(home: URL, link: Link): Promise<LedgerKey[]> {
    try {
      const text = await fetchTrustFile(home, "retired too", this.lastKeys && link);
      this.lastKeys = readTrustFile(text, home.host, "served").trust.ledgerKeys;
    } catch (error) {
      if (!isSilence(error) || this.lastKeys === null) throw error;
    }
    return this.lastKeys;
  }

  private async checkLink(link: Link, trustFile: TrustFile): Promise<HTMLElement> {
    const { trust } = trustFile;
    const { ledger } = link.credential.certificate;
    demand(equal(ledger, trust.ledger), "the link's key is for another ledger", "other ledger");
    const fetched = await (link.at === null ? fetchProven(link, trustFile) : fetchProvenAt(link, trustFile, link.at));
    // Its server may be gone by the time that the user looks back to before a change of key.
    const { handovers } = fetched.receipt;
    const mayNeedKeys = link.others.length > 0 && Array.isArray(handovers) && handovers.length > 0;
    if (this.home && trustFile.origin === "served" && mayNeedKeys) this.allKeys(this.home, link).catch(() => undefined);
    if (link.at === null && link.batch === null) return resultView({ ...fetched, subject: "newest" }, this.retries);
    const fetchChanges = () => fromAnyServer(link, (next) => fetchStatement(next, trustFile, fetched));
    return resultView({ ...fetched, subject: "named", fetchChanges }, this.retries);
  }
}
