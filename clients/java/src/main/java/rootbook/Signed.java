package rootbook;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.Set;

/** A message with an Ed25519 signature, checked by the exact rules of the specification. */
record Signed(byte[] message, byte[] signature) {
  /** What precedes an Ed25519 key in X.509. */
  private static final byte[] KEY_PREFIX = Bytes.fromHex("302a300506032b6570032100");

  private static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final BigInteger ORDER_8_Y =
      new BigInteger("7a03ac9277fdc74ec6cc392cfa53202a0f67100d760b3cba4fd84d3d706a17c7", 16);
  private static final Set<BigInteger> SMALL_ORDER_YS =
      Set.of(
          BigInteger.ZERO,
          BigInteger.ONE,
          PRIME.subtract(BigInteger.ONE),
          ORDER_8_Y,
          PRIME.subtract(ORDER_8_Y));

  static byte[] keyId(byte[] key) {
    return Arrays.copyOf(Bytes.sha256(key), 8);
  }

  /** The JDK takes points of small order, which the specification forbids. */
  boolean isBy(byte[] key) {
    if (key.length != 32
        || signature.length != 64
        || !isCanonicalAndOfLargeOrder(key)
        || !isCanonicalAndOfLargeOrder(signature)
        || littleEndian(signature, 32).compareTo(GROUP_ORDER) >= 0) {
      return false;
    }
    try {
      var encoded = new X509EncodedKeySpec(new Bytes().add(KEY_PREFIX).add(key).toArray());
      var verifier = Signature.getInstance("Ed25519");
      verifier.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(encoded));
      verifier.update(message);
      return verifier.verify(signature);
    } catch (InvalidKeySpecException | InvalidKeyException | SignatureException offTheCurve) {
      return false;
    } catch (GeneralSecurityException missing) {
      throw new IllegalStateException("this Java has no Ed25519", missing);
    }
  }

  private static boolean isCanonicalAndOfLargeOrder(byte[] point) {
    BigInteger y = littleEndian(point, 0).clearBit(255);
    return y.compareTo(PRIME) < 0 && !SMALL_ORDER_YS.contains(y);
  }

  private static BigInteger littleEndian(byte[] bytes, int from) {
    var reversed = new byte[32];
    for (int at = 0; at < 32; at++) {
      reversed[at] = bytes[from + 31 - at];
    }
    return new BigInteger(1, reversed);
  }
}
