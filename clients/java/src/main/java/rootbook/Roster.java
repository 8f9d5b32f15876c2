package rootbook;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The members of {@code roster.toml}. Only plain strings under plain tables are read, so a member that
 * is written in any other way is not believed.
 *
 * @param edition higher in later ones, and 0 in one that is not signed
 */
record Roster(long edition, List<Member> members) {
  record Member(String name, String role, String address, Set<String> keys) {}

  private static final byte[] PURPOSE = "rootbook roster\0".getBytes(US_ASCII);
  private static final Pattern FIRST_LINE = Pattern.compile("# edition (\\d{1,19}), signed ([0-9a-f]{128})\r?\n");
  private static final Pattern SETTING =
      Pattern.compile("[\"']?([\\w.-]+)[\"']?\\s*=\\s*[\"']([^\"'\\\\]*)[\"']\\s*(#.*)?");

  /** {@code addresses} is the text of {@code addresses.toml}, whose lines replace the roster's. */
  static Roster parse(String roster, String addresses) throws IOException {
    var tables = new ArrayList<Map<String, String>>();
    var secondKeys = new HashMap<String, String>();
    Map<String, String> table = new HashMap<>();
    for (String line : lines(roster)) {
      if (line.startsWith("[")) {
        table = line.startsWith("[second_keys]") ? secondKeys : new HashMap<>();
      }
      if (line.startsWith("[[members]]")) {
        tables.add(table);
      }
      read(line, table);
    }
    var ownAddresses = new HashMap<String, String>();
    for (String line : lines(addresses)) {
      if (!read(line, ownAddresses) && !line.isEmpty() && !line.startsWith("#")) {
        throw new IOException("addresses.toml has a line that is not NAME = \"HOST:PORT\"");
      }
    }
    var members = new ArrayList<Member>();
    for (Map<String, String> member : tables) {
      if (!member.keySet().containsAll(Set.of("name", "role", "key"))) {
        throw new IOException("roster.toml has a member with no name, role or key");
      }
      String name = member.get("name");
      var keys = new HashSet<String>();
      keys.add(member.get("key").toLowerCase(Locale.ROOT));
      keys.add(secondKeys.getOrDefault(name, member.get("key")).toLowerCase(Locale.ROOT));
      String address = ownAddresses.getOrDefault(name, member.getOrDefault("address", ""));
      members.add(new Member(name, member.get("role"), address, keys));
    }
    Matcher first = FIRST_LINE.matcher(Json.withoutMark(roster));
    return new Roster(first.lookingAt() ? Long.parseUnsignedLong(first.group(1)) : 0, members);
  }

  /** Whether one of the authorities has signed this text, as an edition after this one. */
  boolean givesWayTo(String offered, List<X509Certificate> authorities) {
    Matcher first = FIRST_LINE.matcher(offered);
    if (!first.lookingAt()) {
      return false;
    }
    long number = Long.parseUnsignedLong(first.group(1));
    byte[] message = new Bytes().add(PURPOSE).u64(number).add(offered.substring(first.end()).getBytes(UTF_8)).toArray();
    var signed = new Signed(message, Bytes.fromHex(first.group(2)));
    return Long.compareUnsigned(number, edition) > 0
        && authorities.stream().anyMatch(it -> signed.isBy(Bytes.fromHex(Pem.keyOf(it))));
  }

  boolean lists(String key) {
    return members.stream().anyMatch(member -> member.keys.contains(key));
  }

  private static List<String> lines(String text) {
    return Json.withoutMark(text).lines().map(String::strip).toList();
  }

  private static boolean read(String line, Map<String, String> table) {
    Matcher setting = SETTING.matcher(line);
    if (setting.matches()) {
      table.put(setting.group(1), setting.group(2));
    }
    return setting.matches();
  }
}
