package rootbook;

import static rootbook.Refused.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A trust file: the keys that a verifier believes, and the cosigners that it demands. */
public final class Trust {
  private static final String FROM_BATCH = "from-batch-";

  private record Auditor(String name, boolean isOpen, List<String> groups, Optional<Long> lastBatch) {
    /** Before its first batch, its seat was another auditor's. */
    boolean countsFor(long batch) {
      return lastBatch.map(last -> Long.compareUnsigned(batch, last) <= 0).orElse(true)
          && groups.stream()
              .filter(group -> group.matches(FROM_BATCH + "[0-9]{1,19}"))
              .map(group -> Long.parseUnsignedLong(group.substring(FROM_BATCH.length())))
              .allMatch(first -> Long.compareUnsigned(batch, first) >= 0);
    }
  }

  private record Requirement(long atLeast, boolean needsOpen, Optional<String> group) {
    boolean counts(Cosigner it) {
      return group.map(it.auditor.groups::contains).orElse(true)
          && (!needsOpen || (it.auditor.isOpen && it.isOpen));
    }
  }

  private record Cosigner(Auditor auditor, boolean isOpen, int firstSlice, int lastSlice) {}

  /** With the keys after its handovers, the fewest cosigners that any slice has, and all their names. */
  record Attested(Header header, Keyring keyring, int cosigners, List<String> auditors) {}

  final Keyring keyring;
  /** By key, in hex. */
  private final Map<String, Auditor> auditors = new HashMap<>();

  private final List<Requirement> requirements = new ArrayList<>();

  Trust(Json file) {
    file.only("version", "ledger", "ledger_keys", "auditors", "require");
    require(file.get("version").u64() == 1, "the trust file is not version 1");
    List<Keyring.Key> keys = file.get("ledger_keys").array().stream().map(Keyring.Key::of).toList();
    long distinct = keys.stream().map(key -> Bytes.hex(key.bytes())).distinct().count();
    require(distinct == keys.size(), "a ledger key is listed twice");
    keyring = new Keyring(file.get("ledger").hex32(), keys);
    for (Json entry : file.get("auditors").array()) {
      entry.only("name", "key", "form", "groups", "last_batch");
      String form = entry.get("form").text();
      require(form.equals("open") || form.equals("blind"), "a form is open or blind");
      List<Json> groups = entry.find("groups").map(Json::array).orElse(List.of());
      var auditor =
          new Auditor(
              entry.get("name").text(),
              form.equals("open"),
              groups.stream().map(Json::text).toList(),
              entry.nullable("last_batch").map(Json::u64));
      String key = Bytes.hex(entry.get("key").hex32());
      require(auditors.put(key, auditor) == null, "an auditor's key is listed twice");
    }
    for (Json entry : file.get("require").array()) {
      entry.only("at_least", "open", "group");
      requirements.add(
          new Requirement(
              entry.get("at_least").u64(),
              entry.find("open").map(Json::bool).orElse(false),
              entry.nullable("group").map(Json::text)));
    }
  }

  /** Reads a trust file, such as a cluster folder's {@code trust.json}. */
  public static Trust load(Path file) throws IOException {
    return parse(Files.readString(file));
  }

  /** Reads the text of a trust file. */
  public static Trust parse(String text) {
    return new Trust(Json.parse(text));
  }

  /**
   * Checks a receipt offline.
   *
   * @throws Refused unless it holds, and is cosigned as this file demands
   */
  public Receipt verify(String receipt) {
    return Receipt.verify(this, Json.parse(receipt));
  }

  /**
   * Fetches what a user's link names, from any of its servers, and verifies it. It takes up to 15 s for each.
   */
  public Check check(String link) throws InterruptedException {
    return Checker.check(this, link);
  }

  /** The least that any server should wait for. */
  long mostDemanded() {
    return requirements.stream().mapToLong(it -> Math.min(it.atLeast, auditors.size())).max().orElse(0);
  }

  /** Refuses unless every requirement is met. */
  Attested attest(Json fields) {
    Header header = Header.decode(fields.get("header").hex());
    List<Cosigner> cosigners = cosigners(header, fields.get("cosignatures").array().stream().map(Json::hex).toList());
    int fewest = fewest(header, cosigners, any -> true);
    List<Header> handovers = fields.get("handovers").array().stream().map(it -> Header.decode(it.hex())).toList();
    Keyring later = keyring.after(handovers, Optional.of(header).filter(it -> fewest > 0));
    later.check(header);
    requireAll(header, cosigners);
    return new Attested(header, later, fewest, cosigners.stream().map(it -> it.auditor.name).distinct().sorted().toList());
  }

  private List<Cosigner> cosigners(Header header, List<byte[]> cosignatures) {
    var cosigners = new ArrayList<Cosigner>();
    for (byte[] bytes : cosignatures) {
      read(bytes, header).ifPresent(cosigners::add);
    }
    return cosigners;
  }

  private void requireAll(Header header, List<Cosigner> cosigners) {
    for (Requirement requirement : requirements) {
      int found = fewest(header, cosigners, requirement::counts);
      if (Long.compareUnsigned(found, requirement.atLeast) < 0) {
        throw new Refused(found + " cosigners are fewer than the trust file demands", true);
      }
    }
  }

  /** Nothing if it is sound, but of no auditor who counts for that batch. */
  private Optional<Cosigner> read(byte[] cosignature, Header header) {
    var cursor = new Cursor(cosignature, 'C');
    long batch = cursor.u64();
    boolean isOfHeader = Arrays.equals(cursor.take(32), Bytes.sha256(header.signed().message()));
    require(batch == header.batch() && isOfHeader, "a cosignature is for another header");
    int form = cursor.u8();
    int first = cursor.u8();
    int last = cursor.u8();
    long since = cursor.u64();
    require(
        form <= 1 && first <= last && last < header.slices() && Long.compareUnsigned(since, batch) <= 0,
        "a cosignature is malformed");
    byte[] key = cursor.take(32);
    require(cursor.signature().isBy(key), "a cosignature is forged");
    return Optional.ofNullable(auditors.get(Bytes.hex(key)))
        .filter(auditor -> auditor.countsFor(batch))
        .map(auditor -> new Cosigner(auditor, form == 1, first, last));
  }

  private static int fewest(Header header, List<Cosigner> cosigners, Predicate<Cosigner> counts) {
    return IntStream.range(0, header.slices())
        .map(
            slice ->
                (int)
                    cosigners.stream()
                        .filter(it -> it.firstSlice <= slice && slice <= it.lastSlice)
                        .filter(counts)
                        .map(it -> it.auditor.name)
                        .distinct()
                        .count())
        .min()
        .orElseThrow();
  }
}
