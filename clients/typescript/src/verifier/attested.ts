import { equal, toHex } from "./bytes.js";
import { readCosignature, type Cosignature } from "./cosignature.js";
import { readHeader, withHash, type SignedHeader } from "./header.js";
import { asBytes, asList } from "./json.js";
import { LedgerKeys } from "./keyring.js";
import { decode } from "./reader.js";
import { demand, Refusal } from "./refusal.js";
import { verifySignature } from "./signature.js";
import { inTurn, type Steps } from "./steps.js";
import { countsAt, type Requirement, type Trust, type TrustedAuditor } from "./trust.js";

export interface Vote {
  auditor: TrustedAuditor;
  cosignature: Cosignature;
}

/** How many names count for a requirement, on the slice that has the fewest. */
export interface Tally extends Requirement {
  names: number;
}

export interface Attested {
  header: SignedHeader;
  /** The keyring after the handovers. */
  keyring: LedgerKeys;
  cosigners: number;
  votes: Vote[];
  tallies: Tally[];
}

/** Everything that was signed is sound, so more cosignatures may yet mend it. */
export class TooFewCosigners extends Refusal {
  constructor(
    unmet: Tally,
    readonly tallies: Tally[],
    /** Whether keys that the trust file lacks would make up the number. Anybody can make such keys. */
    readonly hasStrangersEnough = false,
  ) {
    super(`a requirement has ${unmet.names} of its ${unmet.atLeast} cosigners`, "too few cosigners");
  }
}

/** Trusted auditors cosigned it, but the trust file lacks the key that it names, as it does a retired one. */
export class UnlistedSigner extends Refusal {
  constructor(readonly batch: bigint) {
    super(`the header of batch ${batch} is not trusted`, "untrusted");
  }
}

function* refusalOf(header: SignedHeader, keyring: LedgerKeys, cosigners: number): Steps<Refusal> {
  if ((yield* keyring.keysFor(header)).length > 0) return new Refusal("the header's signature is wrong", "false");
  const isListed = (yield* keyring.keysWithId(header.keyId)).length > 0;
  if (!isListed && cosigners > 0) return new UnlistedSigner(header.batch);
  return new Refusal(`the header of batch ${header.batch} is not trusted`, "untrusted");
}

function* checkedCosignature(value: unknown, header: SignedHeader): Steps<Cosignature> {
  const cosignature = decode(asBytes(value, "a cosignature"), readCosignature);
  const { batch, headerHash, lastSlice, key, message, signature } = cosignature;
  demand(batch === header.batch && equal(headerHash, header.hash), "a cosignature is for another header", "false");
  demand(lastSlice < 1 << header.sliceBits, "a cosignature names a slice that does not exist");
  demand(yield* verifySignature(key, message, signature), "a cosignature's signature is wrong", "false");
  return cosignature;
}

export function countsFor({ open, group }: Omit<Requirement, "atLeast">, { auditor, cosignature }: Vote): boolean {
  if (group !== null && !auditor.groups.includes(group)) return false;
  return !open || (cosignature.open && auditor.form === "open");
}

export function fewestNamesOnAnySlice(votes: Vote[], sliceBits: number): number {
  const counts = Array.from({ length: 1 << sliceBits }, (_, slice) => {
    const covering = votes.filter(
      ({ cosignature }) => cosignature.firstSlice <= slice && slice <= cosignature.lastSlice,
    );
    return new Set(covering.map(({ auditor }) => auditor.name)).size;
  });
  return Math.min(...counts);
}

/** Checks the `header`, `handovers` and `cosignatures` fields of a JSON object. */
export function* verifyAttestedHeader(trust: Trust, fields: Record<string, unknown>): Steps<Attested> {
  const asHeader = (value: unknown) => decode(asBytes(value, "a header"), readHeader);
  const header = yield* withHash(asHeader(fields.header));
  demand(equal(header.ledger, trust.ledger), "the header is of another ledger", "other ledger");

  const auditors = new Map(trust.auditors.map((auditor) => [toHex(auditor.key), auditor]));
  const listed = asList(fields.cosignatures, "cosignatures");
  const cosignatures = yield* inTurn(listed, (value) => checkedCosignature(value, header));
  const votes = cosignatures.flatMap((cosignature) => {
    const auditor = auditors.get(toHex(cosignature.key));
    return auditor && countsAt(auditor, header.batch) ? [{ auditor, cosignature }] : [];
  });
  const cosigners = fewestNamesOnAnySlice(votes, header.sliceBits);

  const handovers = asList(fields.handovers, "handovers").map(asHeader);
  const keyring = yield* LedgerKeys.of(trust).withHandovers(handovers, cosigners > 0 ? header : null);
  if (!(yield* keyring.trustsHeader(header))) throw yield* refusalOf(header, keyring, cosigners);

  const tallies = trust.require.map((requirement) => {
    const counted = votes.filter((vote) => countsFor(requirement, vote));
    return { ...requirement, names: fewestNamesOnAnySlice(counted, header.sliceBits) };
  });
  const unmet = tallies.find(({ names, atLeast }) => names < atLeast);
  if (unmet) {
    const strangers = new Set(cosignatures.map(({ key }) => toHex(key)).filter((key) => !auditors.has(key)));
    throw new TooFewCosigners(unmet, tallies, unmet.names + strangers.size >= unmet.atLeast);
  }
  return { header, keyring, cosigners, votes, tallies };
}
