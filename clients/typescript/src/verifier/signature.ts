import { toHex } from "./bytes.js";
import { equationHolds, hash, type Steps } from "./steps.js";

const FIELD_PRIME = (1n << 255n) - 19n;
const GROUP_ORDER = (1n << 252n) + 27742317777372353535851937790883648493n;
const Y_OF_ORDER_8 = 0x05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826n;
/** The eight points of order 1, 2, 4 and 8 have only these five `y` between them. */
const SMALL_ORDER_YS = [1n, FIELD_PRIME - 1n, 0n, Y_OF_ORDER_8, FIELD_PRIME - Y_OF_ORDER_8];

function littleEndian(bytes: Uint8Array): bigint {
  return BigInt(`0x${toHex(Uint8Array.from(bytes).reverse())}`);
}

/** A point has a second encoding only if `y` is not reduced, or if `x` is 0, and then its order is small. */
function isCanonicalOfLargeOrder(point: Uint8Array): boolean {
  const y = BigInt.asUintN(255, littleEndian(point));
  return y < FIELD_PRIME && !SMALL_ORDER_YS.includes(y);
}

/** Libraries and browsers differ on odd inputs, so the spec's first three rules are settled here, on the bytes. */
export function* verifySignature(key: Uint8Array, message: Uint8Array, signature: Uint8Array): Steps<boolean> {
  return (
    key.length === 32 &&
    signature.length === 64 &&
    isCanonicalOfLargeOrder(key) &&
    isCanonicalOfLargeOrder(signature.subarray(0, 32)) &&
    littleEndian(signature.subarray(32)) < GROUP_ORDER &&
    (yield* equationHolds(key, message, signature))
  );
}

export function* keyIdOf(key: Uint8Array): Steps<Uint8Array> {
  return (yield* hash(key)).subarray(0, 8);
}
