package rootbook;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.zip.CRC32;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Writes the binary encodings of the specification, whose integers are big-endian. */
final class Bytes {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();

  static Bytes preamble(char kind) {
    return new Bytes().u8('R').u8('B').u8(kind).u8(1);
  }

  static byte[] sha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError("every Java has SHA-256", impossible);
    }
  }

  static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }

  static byte[] fromHex(String text) {
    try {
      return HexFormat.of().parseHex(text);
    } catch (IllegalArgumentException notHex) {
      throw new Refused("expected hex");
    }
  }

  Bytes u8(int value) {
    out.write(value);
    return this;
  }

  Bytes u32(int value) {
    return add(ByteBuffer.allocate(4).putInt(value).array());
  }

  Bytes u64(long value) {
    return add(ByteBuffer.allocate(8).putLong(value).array());
  }

  Bytes add(byte[] bytes) {
    out.writeBytes(bytes);
    return this;
  }

  /** With its length in one byte before it. */
  Bytes addShort(byte[] bytes) {
    return u8(bytes.length).add(bytes);
  }

  /** Adds the CRC-32 of all that came before. */
  Bytes crc() {
    var crc = new CRC32();
    crc.update(toArray());
    return u32((int) crc.getValue());
  }

  byte[] toArray() {
    return out.toByteArray();
  }

  byte[] sha256() {
    return sha256(toArray());
  }

  byte[] hmac(byte[] key) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      return mac.doFinal(toArray());
    } catch (GeneralSecurityException impossible) {
      throw new AssertionError("every Java has HMAC-SHA256", impossible);
    }
  }
}
