import type { RefusalKind } from "../verifier/refusal.js";

export interface Explanation {
  title: string;
  meaning: string;
  next: string;
  /** Nothing suggests a lie, and the same check may well pass later. */
  isPassing?: true;
  /** Nothing suggests a lie, and the newest batch may well be had. */
  isAboutWhen?: true;
  /** Nothing suggests a lie, and another trust file may well pass it. */
  isAboutTrustFile?: true;
  /** Nothing suggests a lie, and a new link may well work. */
  isAboutAge?: true;
}

export const EXPLANATIONS = {
  "insecure context": {
    title: "This page needs a secure address",
    meaning:
      "It was opened over plain HTTP. There, others can alter it, and browsers switch off the cryptography that it needs.",
    next: "Open it with https:// at the start, or use a copy saved on your device. Tell the exchange if its link began with http://.",
  },
  "no ed25519": {
    title: "This browser cannot check the signatures",
    meaning: "It lacks Ed25519, or does not apply it strictly enough. That says nothing about your balances.",
    next: "Update the browser and open your link again: Chrome and Edge have Ed25519 from version 137, Firefox from 129 and Safari from 17. The rootbook prove command makes the same check.",
  },
  "bad link": {
    title: "This link is damaged",
    meaning:
      "Part of it is missing, changed or added, which often happens when a link is copied from a message. Nothing was sent.",
    next: "Copy the whole link, with no full stop or bracket after it, or get a new one from the exchange.",
  },
  "escaped link": {
    title: "This link is damaged",
    meaning:
      "Its # was changed to %23 on the way to you, so your browser sent all of it, with its key, to the exchange's server.",
    next: "Copy the link as the exchange wrote it, or change the first %23 back to #, and paste it below.",
  },
  "other account": {
    title: "This link's key is for another account",
    meaning:
      "The key is whole, but the exchange issued it for an account that the link does not name. Nothing was sent.",
    next: "Get a new link from the exchange. If it sent you this one as it is, tell it: the key may be somebody else's.",
  },
  "expired link": {
    title: "This link has expired",
    meaning:
      "The exchange's links work only for a while, so that a lost or stolen one stops showing your balances. Your saved receipts still hold.",
    next: "Sign in to the exchange, and ask it for a new link. If that fails too, tell the exchange and one of its auditors.",
    isAboutAge: true,
  },
  "other token": {
    title: "This link's token is for another account",
    meaning: "Its key and its token do not belong together, so the server shows nothing.",
    next: "Sign in to the exchange, and ask it for a new link.",
  },
  "insecure server": {
    title: "This link is not private",
    meaning:
      "It names a server that uses plain HTTP, so others on the network could read your balances. Nothing was sent.",
    next: "Ask the exchange for a link that starts with https://.",
  },
  "bad assets": {
    title: "These are not asset codes",
    meaning: "A code has up to 20 letters, digits, dots, dashes or underscores, and one check takes up to 1,000 codes.",
    next: "Type the codes that the exchange uses, such as BTC, USDT.",
  },
  unreachable: {
    title: "The proof server did not answer",
    meaning: "It may be down or busy, or you may be offline. That says nothing about your balances.",
    next: "Check your connection and try again. If it lasts, ask the exchange for a link to another proof server.",
    isPassing: true,
  },
  unavailable: {
    title: "The proof server cannot give this now",
    meaning:
      "It answered, but it is busy, starting or stale, or the ledger or its store is away. That says nothing about your balances.",
    next: "Try again in a minute. If it lasts, tell the exchange.",
    isPassing: true,
  },
  "batch to come": {
    title: "That batch is not here yet",
    meaning: "This proof server has not received the batch that the link names.",
    next: "Try again in a moment, or check the newest batch that it has.",
    isPassing: true,
    isAboutWhen: true,
  },
  "batch gone": {
    title: "That batch is too old to ask about",
    meaning: "That batch is older than the history that the exchange keeps. Receipts that you saved for it still hold.",
    next: "Check the newest batch instead.",
    isAboutWhen: true,
  },
  "time to come": {
    title: "That time is still to come",
    meaning: "It is in the future by this device's clock, and no batch is dated that late.",
    next: "Check the date and its time zone, or check the newest batch.",
    isAboutWhen: true,
  },
  unsettled: {
    title: "That time is not settled yet",
    meaning: "No batch has closed since then, so one that is still on its way may belong before it.",
    next: "Try again after the next batch, or check the newest one.",
    isPassing: true,
    isAboutWhen: true,
  },
  "before genesis": {
    title: "That time is before these books began",
    meaning: "The server says that no batch had closed by then.",
    next: "Ask about a later time. For earlier ones, ask the exchange.",
    isAboutWhen: true,
  },
  expired: {
    title: "That time is no longer kept",
    meaning: "The server says that it is outside the exchange's retention. Receipts that you saved for it still hold.",
    next: "Ask about a later time. An auditor or regulator may keep a longer history.",
    isAboutWhen: true,
  },
  "in gap": {
    title: "That time is in a gap of the history",
    meaning: "The server says that the exchange has the batches before it and after it, but not that one.",
    next: "Ask about another time. An auditor or regulator may have what is missing.",
    isAboutWhen: true,
  },
  misdated: {
    title: "The next batch is dated in the future",
    meaning: "So dates cannot show which batch was the last before that time.",
    next: "Check this device's clock. If it is right, tell the exchange.",
    isAboutWhen: true,
  },
  "broken period": {
    title: "The changes cannot be listed",
    meaning: "The exchange's history has a gap in that period, or no longer has all of it.",
    next: "Ask from a later time, or ask an auditor or regulator.",
  },
  "long period": {
    title: "That is too much to list here",
    meaning: "The period is too long for this many assets, or has too many changes.",
    next: "Name an earlier end for the changes, or fewer assets. The exchange can give you a statement of any length.",
  },
  "many assets": {
    title: "These are too many assets for an earlier batch",
    meaning: "Each takes the server much longer to prove than in the newest batch.",
    next: "Name fewer assets at a time.",
    isAboutWhen: true,
  },
  "no checks": {
    title: "The server cannot answer this page",
    meaning: "It is older than this page, or it is not a proof server.",
    next: "Tell the exchange. Until it upgrades, open your link itself, or use an older copy of this page.",
    isPassing: true,
  },
  "bad answer": {
    title: "The server's answer makes no sense",
    meaning: "It is not an answer to what this page asked. The server may be faulty, or may not be a proof server.",
    next: "Try again. If it lasts, tell the exchange, and treat your balances as unconfirmed.",
    isPassing: true,
  },
  "false answer": {
    title: "The server's answer is false",
    meaning:
      "What it said about your balances does not match the signed books. It was damaged on the way, or the server is faulty or lying.",
    next: "Do not rely on it. Try again, and if it lasts, tell the exchange and one of its auditors.",
  },
  "bad file": {
    title: "This is not a receipt",
    meaning: "The file is something else, or was cut short or damaged.",
    next: "Do not rely on it. Choose the .json file just as it was saved, or open your link to get a new receipt.",
  },
  "bad trust file": {
    title: "This trust file cannot be used",
    meaning: "It is something else, or has a mistake in it. Nothing is checked until there is a sound one.",
    next: "Mend what the detail below names, or get a new copy from an auditor or regulator, and choose it again.",
  },
  "several trust files": {
    title: "These are several trust files",
    meaning: "They may disagree on whose signatures to believe, so none of them is used.",
    next: "Choose the one that you trust.",
    isAboutTrustFile: true,
  },
  "false receipt": {
    title: "This receipt is false",
    meaning: "What it claims does not match the signed books. It has been altered or damaged since it was made.",
    next: "Do not rely on it. Ask whoever gave it to you for the original.",
  },
  "false statement": {
    title: "This statement is false",
    meaning: "What it claims does not match what was signed. It has been altered or damaged since it was made.",
    next: "Do not rely on it. Ask whoever gave it to you for the original.",
  },
  "unsigned statement": {
    title: "This statement's changes are not signed",
    meaning: "Its opening and closing balances hold, but nobody whom the trust file accepts signed the list between.",
    next: "Do not rely on that list. Ask whoever gave it to you for the original.",
  },
  "old trust file": {
    title: "This trust file is for earlier batches",
    meaning: "It cannot tell whether a later batch is true or false.",
    next: "Choose the newest trust.json. A statement that spans a change of keys or auditors needs both: check it with rootbook verify, and give --trust the folder with trust.json and earlier-trust/.",
    isAboutTrustFile: true,
  },
  "new trust file": {
    title: "This trust file is for later batches",
    meaning: "The batch is from before a change of auditors, and has too few cosigners by today's demands.",
    next: "Treat it as unconfirmed. Choose the trust file that you saved with it, or ask the exchange or an auditor for the one in earlier-trust/.",
    isAboutTrustFile: true,
  },
  "retired key": {
    title: "This needs an earlier trust file",
    meaning:
      "Auditors whom you trust cosigned its batch, but your trust file lacks the key that signed it. That is how a batch from before a change of key looks.",
    next: "Treat it as unconfirmed until that file passes it. Give the file to “Choose your own trust file”. If none of the exchange's files passes it, its key was stolen: do not rely on it.",
    isAboutTrustFile: true,
  },
  "outdated trust file": {
    title: "Your trust file may be out of date",
    meaning: "Too few of the auditors that it lists have cosigned this batch, but others have, whom it does not know.",
    next: "Treat the balances as unconfirmed. Get the newest trust.json from an auditor or regulator, and choose it. If that fails too, ask the auditors why.",
    isAboutTrustFile: true,
  },
  "opening untrusted": {
    title: "This trust file passes only the statement's end",
    meaning: "Keys or auditors may have changed during its period. Its opening then needs an earlier trust file.",
    next: "Treat it as unconfirmed. Check it with rootbook verify, and give --trust the folder with trust.json and earlier-trust/.",
    isAboutTrustFile: true,
  },
  "other ledger": {
    title: "This receipt is from another ledger",
    meaning: "It is not from the books that the trust file describes, so it proves nothing about that exchange.",
    next: "Do not rely on it. If you meant to check another exchange, get its trust file from an auditor or regulator, never from whoever gave you the receipt.",
  },
  "link to other ledger": {
    title: "This link is for another ledger",
    meaning: "It does not lead to the books that the trust file describes, so it proves nothing about that exchange.",
    next: "Get a new link from the exchange. If you meant to check another exchange, get its trust file from an auditor or regulator.",
  },
  untrusted: {
    title: "The exchange's signature is not trusted",
    meaning:
      "No key that the trust file accepts signed this batch. Either it is forged, or the trust file is older or newer than its key.",
    next: "Do not rely on it. Get the trust file for this batch from an auditor or regulator, and check again.",
  },
  uncertified: {
    title: "The exchange has not vouched for this proof key",
    meaning:
      "No key that the trust file accepts certified it, so an empty result proves nothing: any made-up key finds no balance.",
    next: "Get a new link from the exchange. If that fails too, get the current trust file from an auditor or regulator.",
  },
  "too few cosigners": {
    title: "Too few auditors have cosigned",
    meaning:
      "The exchange signed this batch, but not all the auditors that the trust file demands have. They may be late or offline, or may have refused.",
    next: "Treat the balances as unconfirmed, and try again with your link in a minute. If it lasts, make sure that your trust file is the newest, and ask the auditors why.",
    isPassing: true,
  },
  unexpected: {
    title: "This page ran into a fault of its own",
    meaning: "The check did not finish. That says nothing about your balances.",
    next: "Try another browser or the rootbook prove command, and report the detail below.",
  },
} satisfies Record<string, Explanation>;

export type Cause = keyof typeof EXPLANATIONS;

export class Failure extends Error {
  override name = "Failure";

  constructor(
    readonly kind: Cause,
    detail = "",
    /** What the user needs to know of this case, in the page's own words. */
    readonly particulars = "",
  ) {
    super(detail);
  }
}

/** The same refusal means one thing of a server's answer, and another of a file. */
export function causeOf(kind: RefusalKind, source: "server" | "file"): Cause {
  if (kind === "malformed") return source === "server" ? "bad answer" : "bad file";
  if (kind === "false") return source === "server" ? "false answer" : "false receipt";
  if (kind === "other ledger" && source === "server") return "link to other ledger";
  return kind;
}
