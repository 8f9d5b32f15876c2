package rootbook;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static rootbook.Refused.require;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes users' proof keys, and the links that carry them. It needs no server, and threads may share
 * it. Keep what it gives out of logs.
 */
public final class Issuer {
  static final int MOST_ASSETS = 1000;
  private static final Pattern KEY_FILE = Pattern.compile("certifying-key-[0-9]{1,18}\\.pem");
  /** Over plain HTTP, anyone on the way could swap the page for one that takes the proof key. */
  static final Pattern PRIVATE_URL =
      Pattern.compile(
          "(https://[^/#?\\s]+|http://(localhost|127(\\.[0-9]+){3}|\\[::1])(:[0-9]+)?)(/[^#?\\s]*)?");

  private record Certifier(String trustFile, byte[] ledger, byte[] secret, PrivateKey key, byte[] keyId) {}

  private final Path folder;
  private final List<String> urls;
  private final boolean hasTokens;
  private volatile Certifier certifier;

  /**
   * Reads the secret and the certifying key.
   *
   * @param folder a cluster folder's {@code issuer/}, or a copy of it
   * @param url where users reach a proof server
   * @param others more of them, to which the page turns if the first is down
   */
  public Issuer(Path folder, String url, String... others) throws IOException {
    this(folder, Stream.concat(Stream.of(url), Stream.of(others)).map(it -> it.replaceAll("/+$", "")).toList(), false);
  }

  private Issuer(Path folder, List<String> urls, boolean hasTokens) throws IOException {
    this.folder = folder;
    this.urls = urls;
    this.hasTokens = hasTokens;
    require(
        urls.stream().allMatch(PRIVATE_URL.asMatchPredicate()),
        "give an address such as https://proofs.example, with no # or ?");
    current();
  }

  /**
   * Keys and links have a token while the folder says that links expire. This one's always have, so a
   * copy of the folder need not be made again when links begin to expire.
   */
  public Issuer withTokens() throws IOException {
    return new Issuer(folder, urls, true);
  }

  /** What {@code rootbook key} prints. Whoever has it can see all of the account's balances. */
  public String key(String account) throws IOException {
    return token(account, List.of()).map(it -> "token=" + it + "&key=").orElse("") + credential(account);
  }

  private Optional<String> token(String account, List<String> assets) throws IOException {
    if (!hasTokens && !Files.exists(folder.resolve("links-expire"))) {
      return Optional.empty();
    }
    Certifier by = current();
    byte[] name = Entries.account(account);
    byte[] proofKey = Entries.proofKey(by.secret, name);
    List<byte[]> tags =
        assets.stream().map(Entries::asset).map(it -> Entries.tag(Entries.nonce(proofKey, it), it, name)).toList();
    return Optional.of(Bytes.hex(Tokens.issue(by.secret, by.ledger, System.currentTimeMillis(), name, tags)));
  }

  private String credential(String account) throws IOException {
    Certifier by = current();
    byte[] name = Entries.account(account);
    byte[] proofKey = Entries.proofKey(by.secret, name);
    var certificate = Bytes.preamble('K').add(by.ledger).add(Bytes.sha256(proofKey)).add(by.keyId);
    Signed signed = sign(by.key, certificate.addShort(name).toArray());
    var credential = Bytes.preamble('U').add(proofKey).add(signed.message()).add(signed.signature());
    return Bytes.hex(credential.toArray());
  }

  /** What {@code rootbook link} prints. Name every asset that the account holds. */
  public String link(String account, String... assets) throws IOException {
    List<String> names =
        Stream.of(assets).map(it -> new String(Entries.asset(it), US_ASCII)).distinct().toList();
    require(names.size() <= MOST_ASSETS, "a link names at most " + MOST_ASSETS + " assets");
    var link = new StringBuilder(urls.get(0) + "/#account=" + URLEncoder.encode(account, UTF_8));
    if (!names.isEmpty()) {
      String joined = String.join(",", names);
      byte[] check = Arrays.copyOf(Bytes.sha256(joined.getBytes(US_ASCII)), 4);
      link.append("&assets=").append(joined).append("&check=").append(Bytes.hex(check));
    }
    for (String other : urls.subList(1, urls.size())) {
      link.append("&also=").append(URLEncoder.encode(other, UTF_8));
    }
    token(account, names).ifPresent(it -> link.append("&token=").append(it));
    // Last, since a key that is cut or has a full stop added is no key.
    return link.append("&key=").append(credential(account)).toString();
  }

  /** A process that outlives {@code retire --stolen} must stop using a key that may be stolen. */
  private Certifier current() throws IOException {
    String trustFile = Files.readString(folder.resolve("trust.json"));
    Certifier known = certifier;
    if (known == null || !known.trustFile.equals(trustFile)) {
      known = load(trustFile);
      certifier = known;
    }
    return known;
  }

  private Certifier load(String trustFile) throws IOException {
    Keyring keyring = Trust.parse(trustFile).keyring;
    List<String> files;
    try (Stream<Path> listed = Files.list(folder)) {
      var byNumber = Comparator.comparingLong((String it) -> Long.parseLong(it.replaceAll("\\D", "")));
      Stream<String> names = listed.map(it -> it.getFileName().toString());
      files = names.filter(KEY_FILE.asMatchPredicate()).sorted(byNumber.reversed()).toList();
    }
    for (String file : files) {
      PrivateKey key = Pem.key(folder.resolve(file));
      // The JDK does not give the public half of a private key, but a signature shows it.
      Signed sample = sign(key, new byte[0]);
      for (Keyring.Key listed : keyring.keys()) {
        if (listed.certifies() && sample.isBy(listed.bytes())) {
          byte[] secret = secret(keyring.ledger());
          return new Certifier(trustFile, keyring.ledger(), secret, key, Signed.keyId(listed.bytes()));
        }
      }
    }
    throw new IOException(folder + " has no key that trust.json lets certify: give a cluster's issuer/");
  }

  /** Keys from a wrong secret would prove that nobody holds anything. */
  private byte[] secret(byte[] ledger) throws IOException {
    byte[] secret = hexFile("secret");
    checkSecret("secret-check", Bytes.sha256(secret));
    checkSecret("secret-ledger", new Bytes().add(ledger).add(secret).sha256());
    return secret;
  }

  private void checkSecret(String file, byte[] expected) throws IOException {
    try {
      if (!Arrays.equals(hexFile(file), expected)) {
        throw new IOException(folder.resolve("secret") + " does not match " + file);
      }
    } catch (NoSuchFileException hasNothingToCheckBy) {
      return;
    }
  }

  private byte[] hexFile(String name) throws IOException {
    String text = Json.withoutMark(Files.readString(folder.resolve(name))).strip();
    if (!text.matches("\\p{XDigit}{64}")) {
      throw new IOException(folder.resolve(name) + " is not 64 hex digits");
    }
    return Bytes.fromHex(text);
  }

  private static Signed sign(PrivateKey key, byte[] message) {
    try {
      var signer = Signature.getInstance("Ed25519");
      signer.initSign(key);
      signer.update(message);
      return new Signed(message, signer.sign());
    } catch (GeneralSecurityException missing) {
      throw new IllegalStateException("this Java has no Ed25519", missing);
    }
  }
}
