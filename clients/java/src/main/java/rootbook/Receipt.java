package rootbook;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static rootbook.Refused.require;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** What a receipt establishes. Only {@link Trust#verify} makes one. */
public final class Receipt {
  private final String account;
  private final String asset;
  private final Optional<BigDecimal> balance;
  private final Header header;
  private final int cosigners;

  private Receipt(String account, byte[] asset, Optional<BigDecimal> balance, Header header, int cosigners) {
    this.account = account;
    this.asset = new String(asset, US_ASCII);
    this.balance = balance;
    this.header = header;
    this.cosigners = cosigners;
  }

  static Receipt verify(Trust trust, Json receipt) {
    receipt.only(
        "version", "account", "asset", "balance", "nonce", "batch", "root", "stale", "proof",
        "reveals_proof_key", "proof_key", "certificate", "header", "handovers", "cosignatures");
    require(receipt.get("version").u64() == 1, "the receipt is not version 1");
    receipt.get("stale").bool();

    Trust.Attested attested = trust.attest(receipt);
    Header header = attested.header();
    require(receipt.get("batch").u64() == header.batch(), "the batch is not the header's");
    require(Arrays.equals(receipt.get("root").hex(), header.root()), "the root is not the header's");

    String name = receipt.get("account").text();
    byte[] account = Entries.account(name);
    byte[] asset = Entries.asset(receipt.get("asset").text());
    byte[] nonce = receipt.get("nonce").hex32();
    Optional<BigDecimal> balance =
        Optional.of(receipt.get("balance")).filter(it -> !it.isNull()).map(it -> Entries.balance(it.text()));
    boolean isAbsent = balance.isEmpty();
    require(
        receipt.get("reveals_proof_key").bool() == isAbsent
            && receipt.nullable("proof_key").isPresent() == isAbsent
            && receipt.nullable("certificate").isPresent() == isAbsent,
        "a receipt has a proof key and a certificate exactly if it is of an absence");
    if (isAbsent) {
      // Any made-up key finds nothing in the tree, so an absence needs the certified one.
      byte[] proofKey = receipt.get("proof_key").hex32();
      checkCertificate(attested.keyring(), receipt.get("certificate").hex(), account, proofKey);
      require(Arrays.equals(nonce, Entries.nonce(proofKey, asset)), "the nonce is not the proof key's");
    }

    var claim = new Proof.Claim(Entries.tag(nonce, asset, account), asset, balance);
    Proof.requireAll(header.root(), List.of(claim), receipt.get("proof").hex());
    return new Receipt(name, asset, balance, header, attested.cosigners());
  }

  static void checkCertificate(Keyring keyring, byte[] bytes, byte[] account, byte[] proofKey) {
    var cursor = new Cursor(bytes, 'K');
    require(Arrays.equals(cursor.take(32), keyring.ledger()), "the certificate is of another ledger");
    require(Arrays.equals(cursor.take(32), Bytes.sha256(proofKey)), "the certificate is for another key");
    List<Keyring.Key> signers = keyring.withId(cursor.take(8));
    require(Arrays.equals(cursor.take(cursor.u8()), account), "the certificate is for another account");
    Signed signed = cursor.signature();
    require(
        signers.stream().anyMatch(key -> key.certifies() && signed.isBy(key.bytes())),
        "the certificate is not signed by a trusted key");
  }

  /** Check that it is the account which you asked about. */
  public String account() {
    return account;
  }

  /** In upper case. */
  public String asset() {
    return asset;
  }

  /** Nothing if the account holds none of the asset. */
  public Optional<BigDecimal> balance() {
    return balance;
  }

  /** The ledger's number for the batch, which is unsigned. */
  public long batch() {
    return header.batch();
  }

  /** In hex. */
  public String root() {
    return Bytes.hex(header.root());
  }

  /** The fewest auditors that have cosigned any one slice of the tree. */
  public int cosigners() {
    return cosigners;
  }
}
