import { equal } from "./bytes.js";
import { readCosignature, type Cosignature } from "./cosignature.js";
import { readSignedHeader, type SignedHeader } from "./header.js";
import { asBytes, asList } from "./json.js";
import { Keyring } from "./keyring.js";
import { decode } from "./reader.js";
import { demand } from "./refusal.js";
import { verifySignature } from "./signature.js";
import { coversBatch, type Requirement, type Trust, type TrustedAuditor } from "./trust.js";

export interface Attested {
  header: SignedHeader;
  /** The keyring after the handovers. */
  keyring: Keyring;
  cosigners: number;
}

interface Vote {
  auditor: TrustedAuditor;
  cosignature: Cosignature;
}

function checkCosignature(cosignature: Cosignature, header: SignedHeader): void {
  const { batch, headerHash, lastSlice, key, message, signature } = cosignature;
  demand(batch === header.batch && equal(headerHash, header.hash), "a cosignature is for another header");
  demand(lastSlice < 1 << header.sliceBits, "a cosignature names a slice that does not exist");
  demand(verifySignature(key, message, signature), "a cosignature's signature is wrong");
}

function countsFor({ open, group }: Requirement, { auditor, cosignature }: Vote): boolean {
  if (group !== null && !auditor.groups.includes(group)) return false;
  return !open || (cosignature.open && auditor.form === "open");
}

function fewestNamesOnAnySlice(votes: Vote[], sliceBits: number): number {
  const counts = Array.from({ length: 1 << sliceBits }, (_, slice) => {
    const covering = votes.filter(
      ({ cosignature }) => cosignature.firstSlice <= slice && slice <= cosignature.lastSlice,
    );
    return new Set(covering.map(({ auditor }) => auditor.name)).size;
  });
  return Math.min(...counts);
}

/** Checks the `header`, `handovers` and `cosignatures` fields of a JSON object. */
export function verifyAttestedHeader(trust: Trust, fields: Record<string, unknown>): Attested {
  const asHeader = (value: unknown) => decode(asBytes(value, "a header"), readSignedHeader);
  const header = asHeader(fields.header);
  const keyring = Keyring.of(trust).withHandovers(asList(fields.handovers, "handovers").map(asHeader));
  keyring.checkHeader(header);

  const votes = asList(fields.cosignatures, "cosignatures").flatMap((value) => {
    const cosignature = decode(asBytes(value, "a cosignature"), readCosignature);
    checkCosignature(cosignature, header);
    const auditor = trust.auditors.find(({ key }) => equal(key, cosignature.key));
    return auditor && coversBatch(auditor, header.batch) ? [{ auditor, cosignature }] : [];
  });
  for (const requirement of trust.require) {
    const counted = votes.filter((vote) => countsFor(requirement, vote));
    const names = fewestNamesOnAnySlice(counted, header.sliceBits);
    demand(names >= requirement.atLeast, `a requirement has ${names} of its ${requirement.atLeast} cosigners`);
  }
  return { header, keyring, cosigners: fewestNamesOnAnySlice(votes, header.sliceBits) };
}
