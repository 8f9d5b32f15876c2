package rootbook;

import static rootbook.Refused.require;

import java.util.Arrays;

/** The fields of a signed header that a client needs (section 3 of the spec). */
record Header(
    byte[] ledger, long batch, long timeMs, byte[] root, int slices, byte[] keyId, byte[] nextKey, Signed signed) {

  static Header decode(byte[] bytes) {
    var cursor = new Cursor(bytes, 'H');
    byte[] ledger = cursor.take(32);
    long batch = cursor.u64();
    // The id.
    cursor.take(8);
    long timeMs = cursor.u64();
    // The previous header's hash and its root.
    cursor.take(32 + 32);
    byte[] root = cursor.take(32);
    int sliceBits = cursor.u8();
    require(sliceBits <= 8, "slice_bits is above 8");
    // The table's hash, the assets' count and hash, and the mark of the rows.
    cursor.take(32 + 4 + 32 + 32);
    byte[] keyId = cursor.take(8);
    byte[] nextKey = cursor.take(32);
    return new Header(ledger, batch, timeMs, root, 1 << sliceBits, keyId, nextKey, cursor.signature());
  }

  String hex() {
    return Bytes.hex(signed.message()) + Bytes.hex(signed.signature());
  }

  boolean isHandover() {
    return !Arrays.equals(Signed.keyId(nextKey), keyId);
  }

  boolean isLaterThan(Header other) {
    return Long.compareUnsigned(batch, other.batch) > 0;
  }
}
