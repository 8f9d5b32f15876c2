import { asObject, parseJson } from "../verifier/json.js";
import { verifyReceipt } from "../verifier/receipt.js";
import { Refusal, unlessRefused } from "../verifier/refusal.js";
import { hasStrictEd25519, runInBrowser } from "../verifier/webcrypto.js";
import { Failure } from "./failure.js";
import { parseAssets, parseLink, type Link } from "./link.js";
import { failureView, progress, prompt, trustFilePrompt } from "./notices.js";
import { MOST_JSON_BYTES } from "./receipts.js";
import { resultView } from "./result.js";
import { fetchReceipt, fetchTrustFile } from "./server.js";
import { readTrustFile, type TrustFile } from "./trust-file.js";

/** All that the page knows. It lives in this tab's memory, and is stored nowhere. */
export interface State {
  /** A link, or the text of a receipt. */
  subject: Link | string | null;
  /** Once the user has offered a trust file, even a faulty one, the exchange's never stands in for it. */
  trustFile: TrustFile | "faulty" | null;
}

type Change = (state: State) => Promise<void> | void;

async function demandCapableBrowser(): Promise<void> {
  if (!isSecureContext) throw new Failure("insecure context");
  if (!(await hasStrictEd25519())) throw new Failure("no ed25519");
}

async function readText(file: File, cause: "bad file" | "bad trust file"): Promise<string> {
  if (file.size > MOST_JSON_BYTES) throw new Failure(cause, `the file is over ${MOST_JSON_BYTES >> 20} MiB`);
  return file.text().catch((error: unknown) => {
    throw new Failure(cause, String(error));
  });
}

async function takeTrustFile(state: State, file: File): Promise<void> {
  state.trustFile = "faulty";
  state.trustFile = readTrustFile(await readText(file, "bad trust file"), file.name, true);
}

/** Takes what the user gives, checks it, and shows the outcome of the latest action only. */
export class Checker {
  private readonly state: State = { subject: null, trustFile: null };
  private changes: Promise<unknown> = Promise.resolve();
  private latest = 0;

  /** @param home The proof server that served the page, or null for a saved copy. */
  constructor(
    private readonly home: URL | null,
    private readonly show: (view: HTMLElement, state: State) => void,
  ) {}

  openLink(address: string): void {
    this.update(async (state) => {
      state.subject = null;
      state.subject = await runInBrowser(parseLink(address.trim()));
    });
  }

  askAbout(assets: string): void {
    this.amendLink(() => {
      try {
        return { assets: parseAssets(assets) };
      } catch (error) {
        throw error instanceof Refusal ? new Failure("bad assets", error.message) : error;
      }
    });
  }

  useTrustFile(file: File): void {
    this.update((state) => takeTrustFile(state, file));
  }

  /** A receipt may come with the trust file to check it by, so each file is told by what it holds. */
  openFiles(files: File[]): void {
    this.update(async (state) => {
      for (const file of files) {
        const text = await readText(file, "bad file");
        const isTrustFile = unlessRefused(() => "ledger_keys" in asObject(parseJson(text), "the file"));
        if (isTrustFile) await takeTrustFile(state, file);
        else state.subject = text;
      }
    });
  }

  update(change: Change = () => undefined): void {
    const turn = ++this.latest;
    const show = (view: HTMLElement) => {
      if (turn === this.latest) this.show(view, this.state);
    };
    show(progress());
    // Changes apply in the order of the user's actions, however long each takes to read.
    const changed = this.changes.then(demandCapableBrowser).then(() => change(this.state));
    this.changes = changed.catch(() => undefined);
    changed
      .then(() => this.check())
      .then(show, (error: unknown) => {
        show(this.explain(error));
      });
  }

  private amendLink(amendment: () => Partial<Link>): void {
    this.update((state) => {
      if (state.subject !== null && typeof state.subject === "object")
        state.subject = { ...state.subject, ...amendment() };
    });
  }

  private explain(error: unknown): HTMLElement {
    const again = () => {
      this.update();
    };
    const newest = () => {
      this.amendLink(() => ({ batch: null }));
    };
    const isOfFile = typeof this.state.subject === "string" && error instanceof Refusal;
    return failureView(error, isOfFile ? null : { again, newest });
  }

  private async check(): Promise<HTMLElement> {
    if (this.state.trustFile === null && this.home) {
      const served = readTrustFile(await fetchTrustFile(this.home), this.home.host, false);
      // The user may have chosen their own meanwhile.
      this.state.trustFile ??= served;
    }
    const { subject, trustFile } = this.state;
    if (subject === null) {
      return prompt(
        "Is your balance in the books?",
        "Open the link that your exchange gave you, or a receipt that you saved. The check runs on this device, and your proof key never leaves it.",
      );
    }
    if (trustFile === null || trustFile === "faulty") return trustFilePrompt();
    if (typeof subject === "string") {
      const receipt = asObject(parseJson(subject), "the receipt");
      const proven = await runInBrowser(verifyReceipt(trustFile.trust, receipt));
      return resultView({ proven, receipt, trustFile, subject: "file" });
    }
    if (subject.assets.length === 0) {
      return prompt(
        "Which assets do you hold?",
        "For your privacy, nothing lists an account's assets. Name each one that you want to check.",
      );
    }
    const receipt = await fetchReceipt(subject, trustFile.trust);
    const proven = await runInBrowser(verifyReceipt(trustFile.trust, receipt));
    return resultView({ proven, receipt, trustFile, subject: subject.batch === null ? "newest" : "named" });
  }
}
