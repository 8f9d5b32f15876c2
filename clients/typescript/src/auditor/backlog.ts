import { concat, equal } from "../verifier/bytes.js";
import { decodeJoined } from "../verifier/reader.js";
import { demand } from "../verifier/refusal.js";
import { Cosigner } from "./cosigner.js";
import { readSignedHeader, type SignedHeader } from "./header.js";
import type { Identity } from "./identity.js";
import type { Relay } from "./relay.js";
import { cosign, type Stretch } from "./stretch.js";

const BATCHES_A_CALL = 1024n;

/** Signs again those of a stretch's batches that a relay says it lacks, newest first. */
export async function fillGaps(
  relay: Relay,
  stretch: Stretch,
  identity: Identity,
  firstBatch: bigint,
  signal: AbortSignal,
): Promise<void> {
  const { form, since, last } = stretch;
  const asked = await new Cosigner(identity.publicKey, form, signal).gaps(relay, since, last);
  const gaps = asked.filter(({ to }) => to >= firstBatch);
  if (!gaps[0]) return;
  for await (const run of headersBack(relay, last, gaps[0].from > since ? gaps[0].from : since, signal)) {
    const lacking = run.filter(
      ({ batch }) => batch >= firstBatch && gaps.some(({ from, to }) => from <= batch && batch <= to),
    );
    const signed = lacking.map((header) => cosign({ form, since, last: header }, identity));
    if (signed.length > 0) await relay.post("/v1/cosignatures", concat(signed), signal);
  }
}

/** Runs of headers, newest first. Their hashes show them to be those that were replayed. */
export async function* headersBack(
  relay: Relay,
  accepted: SignedHeader,
  oldest: bigint,
  signal: AbortSignal,
): AsyncGenerator<SignedHeader[]> {
  let later = accepted;
  yield [later];
  while (later.batch > oldest) {
    const run: SignedHeader[] = [];
    let wanted = later.batch - oldest < BATCHES_A_CALL ? later.batch - oldest : BATCHES_A_CALL;
    while (wanted > 0n) {
      const answer = await relay.get(`/v1/headers?from=${later.batch - wanted}&count=${wanted}`, signal);
      const more = decodeJoined(answer, readSignedHeader);
      demand(more.length > 0 && more.length <= wanted, "the relay sent the wrong number of headers");
      run.push(...more);
      wanted -= BigInt(more.length);
    }
    for (const header of [...run].reverse()) {
      demand(equal(header.hash, later.previous), `the relay has another batch ${later.batch - 1n}`);
      later = header;
    }
    yield run;
  }
}
