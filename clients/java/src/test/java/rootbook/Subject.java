package rootbook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/** The verifier behind the line protocol of {@code rootbook conform}. */
public final class Subject {
  private Subject() {}

  public static void main(String[] arguments) {
    var out = new PrintStream(System.out, true, UTF_8);
    new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().map(Subject::answer).forEach(out::println);
  }

  private static String answer(String line) {
    try {
      Json request = Json.parse(line);
      String fields =
          switch (request.get("op").text()) {
            case "entry" -> entry(request);
            case "root" -> "\"root\":" + hex(root(request.get("leaves").array(), 0));
            case "signature" -> signature(request);
            case "proof" -> proof(request);
            case "receipt" -> receipt(request);
            default -> null;
          };
      return fields == null ? "{\"unsupported\":true}" : "{\"ok\":{" + fields + "}}";
    } catch (Refused refusal) {
      return "{\"refused\":" + quoted(refusal.getMessage()) + "}";
    }
  }

  private static String entry(Json request) {
    byte[] account = Entries.account(request.get("account").text());
    byte[] asset = Entries.asset(request.get("asset").text());
    byte[] proofKey = Entries.proofKey(request.get("secret").hex32(), account);
    byte[] nonce = Entries.nonce(proofKey, asset);
    byte[] tag = Entries.tag(nonce, asset, account);
    byte[] path = Bytes.sha256(tag);
    byte[] value = Entries.valueHash(tag, Entries.balance(request.get("amount").text()), asset);
    return "\"proof_key\":%s,\"nonce\":%s,\"tag\":%s,\"path\":%s,\"value_hash\":%s,\"leaf\":%s"
        .formatted(hex(proofKey), hex(nonce), hex(tag), hex(path), hex(value), hex(Proof.leafHash(path, value)));
  }

  private static byte[] root(List<Json> leaves, int depth) {
    if (leaves.size() < 2) {
      return leaves.isEmpty() ? Proof.EMPTY_HASH : Proof.leafHash(part(leaves.get(0), 0), part(leaves.get(0), 1));
    }
    Refused.require(depth < 256, "a path is repeated");
    return Proof.innerHash(
        root(leaves.stream().filter(it -> !Proof.bit(part(it, 0), depth)).toList(), depth + 1),
        root(leaves.stream().filter(it -> Proof.bit(part(it, 0), depth)).toList(), depth + 1));
  }

  private static byte[] part(Json leaf, int at) {
    return leaf.array().get(at).hex32();
  }

  private static String signature(Json request) {
    var signed = new Signed(request.get("message").hex(), request.get("signature").hex());
    Refused.require(signed.isBy(request.get("key").hex()), "the signature does not hold");
    return "";
  }

  private static String proof(Json request) {
    List<byte[]> paths = request.get("paths").array().stream().map(Json::hex).toList();
    List<Optional<byte[]>> values = Proof.verify(request.get("root").hex(), paths, request.get("proof").hex());
    return values.stream().map(it -> it.map(Subject::hex).orElse("null")).collect(joining(",", "\"values\":[", "]"));
  }

  private static String receipt(Json request) {
    Receipt it = Receipt.verify(new Trust(request.get("trust")), request.get("receipt"));
    return "\"account\":%s,\"asset\":%s,\"balance\":%s,\"batch\":%s,\"root\":%s,\"cosigners\":%d"
        .formatted(
            quoted(it.account()),
            quoted(it.asset()),
            it.balance().map(BigDecimal::toPlainString).map(Subject::quoted).orElse("null"),
            Long.toUnsignedString(it.batch()),
            quoted(it.root()),
            it.cosigners());
  }

  private static String hex(byte[] bytes) {
    return quoted(Bytes.hex(bytes));
  }

  private static String quoted(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }
}
