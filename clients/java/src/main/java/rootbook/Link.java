package rootbook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static rootbook.Refused.require;

import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A user's link, as clients/README.md gives it. No refusal quotes it, since it has the proof key. */
record Link(
    List<String> servers,
    String account,
    List<byte[]> assets,
    Optional<String> batch,
    Optional<byte[]> token,
    byte[] proofKey,
    byte[] certificate) {

  static Link parse(String text) {
    String[] halves = text.strip().split("#", 2);
    require(halves.length == 2, "the link has no #");
    var servers = new ArrayList<>(List.of(halves[0]));
    Map<String, String> fields = new HashMap<>();
    for (String field : halves[1].split("&", -1)) {
      String[] pair = field.split("=", 2);
      require(pair.length == 2, "the link is cut short");
      if (pair[0].equals("also")) {
        servers.add(decode(pair[1]));
      } else {
        require(fields.put(pair[0], decode(pair[1])) == null, "the link has a field twice");
      }
    }
    servers.replaceAll(server -> server.replaceAll("/+$", ""));
    require(servers.stream().allMatch(Issuer.PRIVATE_URL.asMatchPredicate()), "the link names a server without HTTPS");
    require(fields.keySet().containsAll(List.of("account", "assets", "key")), "the link lacks an account, assets or a key");
    require(!fields.containsKey("at"), "a link to a time is for the user's page: name a batch");
    Optional<String> batch = Optional.ofNullable(fields.get("batch"));
    require(batch.orElse("0").matches("0|[1-9][0-9]{0,19}"), "the link's batch is not a number");

    String names = fields.get("assets");
    String check = Bytes.hex(Arrays.copyOf(Bytes.sha256(names.getBytes(UTF_8)), 4));
    require(check.equals(fields.getOrDefault("check", check)), "the link's assets do not match their check");
    List<byte[]> assets = Stream.of(names.split(",", -1)).map(Entries::asset).toList();
    require(assets.size() <= Issuer.MOST_ASSETS, "the link names too many assets");

    byte[] credential = Bytes.fromHex(fields.get("key"));
    byte[] proofKey = new Cursor(credential, 'U').take(32);
    byte[] certificate = Arrays.copyOfRange(credential, 4 + 32, credential.length);
    Optional<byte[]> token = Optional.ofNullable(fields.get("token")).map(Bytes::fromHex);
    return new Link(servers, fields.get("account"), assets, batch, token, proofKey, certificate);
  }

  private static String decode(String text) {
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException quotesTheText) {
      throw new Refused("the link has a faulty escape");
    }
  }
}
