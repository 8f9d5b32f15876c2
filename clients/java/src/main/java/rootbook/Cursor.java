package rootbook;

import static rootbook.Refused.require;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads one binary encoding, and refuses to read past its end. */
final class Cursor {
  private final byte[] bytes;
  private int offset;

  Cursor(byte[] bytes, char kind) {
    this.bytes = bytes;
    boolean isOfKind = Arrays.equals(take(4), Bytes.preamble(kind).toArray());
    require(isOfKind, "not version 1 of an encoding of kind " + kind);
  }

  byte[] take(int length) {
    require(length <= bytes.length - offset, "bytes are missing");
    offset += length;
    return Arrays.copyOfRange(bytes, offset - length, offset);
  }

  int u8() {
    return take(1)[0] & 0xff;
  }

  /** Unsigned. */
  long u64() {
    return ByteBuffer.wrap(take(8)).getLong();
  }

  /** Reads a signature on all that came before it, which must end the encoding. */
  Signed signature() {
    var signed = new Signed(Arrays.copyOf(bytes, offset), take(64));
    finish();
    return signed;
  }

  void finish() {
    require(offset == bytes.length, "there are bytes after the end");
  }
}
