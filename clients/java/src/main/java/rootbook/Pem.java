package rootbook;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** The Ed25519 keys and certificates of a cluster folder. */
final class Pem {
  /** What precedes an Ed25519 seed in PKCS #8 with no public key. */
  private static final byte[] SEED_PREFIX = Bytes.fromHex("302e020100300506032b657004220420");

  private Pem() {}

  static PrivateKey key(Path file) throws IOException {
    // The JDK cannot read the form that has the public key too, whose seed is in the same place.
    byte[] seed = Arrays.copyOfRange(blocks(file, "PRIVATE KEY").get(0), 0, 48);
    if (!Arrays.equals(seed, 5, 16, SEED_PREFIX, 5, 16)) {
      throw new IOException(file + " is no Ed25519 key");
    }
    System.arraycopy(SEED_PREFIX, 0, seed, 0, SEED_PREFIX.length);
    try {
      return KeyFactory.getInstance("Ed25519").generatePrivate(new PKCS8EncodedKeySpec(seed));
    } catch (GeneralSecurityException cause) {
      throw new IOException(file + " is no Ed25519 key", cause);
    }
  }

  static List<X509Certificate> certificates(Path file) throws IOException {
    var certificates = new ArrayList<X509Certificate>();
    try {
      var factory = CertificateFactory.getInstance("X.509");
      for (byte[] block : blocks(file, "CERTIFICATE")) {
        certificates.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
      }
    } catch (GeneralSecurityException cause) {
      throw new IOException(file + " has a damaged certificate", cause);
    }
    return certificates;
  }

  /** In hex, as the roster lists it. */
  static String keyOf(X509Certificate certificate) {
    byte[] encoded = certificate.getPublicKey().getEncoded();
    return Bytes.hex(Arrays.copyOfRange(encoded, encoded.length - 32, encoded.length));
  }

  private static List<byte[]> blocks(Path file, String label) throws IOException {
    var block = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END");
    var found = block.matcher(Files.readString(file, ISO_8859_1)).results();
    try {
      List<byte[]> blocks = found.map(it -> Base64.getMimeDecoder().decode(it.group(1))).toList();
      if (!blocks.isEmpty()) {
        return blocks;
      }
    } catch (IllegalArgumentException notBase64) {
      throw new IOException(file + " has a damaged " + label);
    }
    throw new IOException(file + " has no " + label);
  }
}
