package rootbook;

import static rootbook.Refused.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Which of the ledger's keys are trusted, and for which batches (section 6 of the spec). */
record Keyring(byte[] ledger, List<Key> keys) {
  record Key(byte[] bytes, Optional<Long> lastBatch, boolean certifies) {
    static Key of(Json entry) {
      entry.only("key", "last_batch", "certifies");
      Optional<Long> lastBatch = entry.nullable("last_batch").map(Json::u64);
      boolean certifies = entry.find("certifies").map(Json::bool).orElse(true);
      require(certifies || lastBatch.isPresent(), "a stolen key needs a last_batch");
      return new Key(entry.get("key").hex32(), lastBatch, certifies);
    }

    /** A last batch of 0 marks a key that only certifies. */
    boolean signs(long batch) {
      return lastBatch.map(last -> last != 0 && Long.compareUnsigned(batch, last) <= 0).orElse(true);
    }
  }

  List<Key> withId(byte[] id) {
    return keys.stream().filter(key -> Arrays.equals(Signed.keyId(key.bytes), id)).toList();
  }

  void check(Header header) {
    require(Arrays.equals(header.ledger(), ledger), "the header is of another ledger");
    require(
        withId(header.keyId()).stream()
            .anyMatch(key -> key.signs(header.batch()) && header.signed().isBy(key.bytes)),
        "a header is not signed by a key that is trusted for it");
  }

  /** {@code cosigned} is the header that auditors have cosigned, if any have. */
  Keyring after(List<Header> handovers, Optional<Header> cosigned) {
    Keyring keyring = this;
    Header last = null;
    for (Header handover : handovers) {
      require(handover.isHandover(), "a header among the handovers is not one");
      require(last == null || handover.isLaterThan(last), "the handovers' batches do not rise");
      last = handover;
      List<Key> signers = keyring.withId(handover.keyId());
      if (signers.isEmpty()) {
        continue;
      }
      keyring.check(handover);
      // A thief can date a header as they please, so a retired key alone names no successor.
      boolean isInUse = signers.stream().allMatch(key -> key.lastBatch.isEmpty());
      // Auditors may have followed a stolen key's thief before they knew.
      boolean isStolen = signers.stream().anyMatch(key -> !key.certifies);
      byte[] next = handover.nextKey();
      if (isInUse || (!isStolen && cosigned.filter(it -> isOwnKey(next, it)).isPresent())) {
        keyring = keyring.with(next);
      }
    }
    return keyring;
  }

  /** By the whole key, since a thief who found one with its id could sign the header again. */
  private static boolean isOwnKey(byte[] key, Header header) {
    return Arrays.equals(key, header.nextKey()) && !header.isHandover() && header.signed().isBy(key);
  }

  /** A listed key keeps its last batch, or a stolen key could lift its own limit. */
  private Keyring with(byte[] key) {
    if (keys.stream().anyMatch(known -> Arrays.equals(known.bytes, key))) {
      return this;
    }
    var more = new ArrayList<>(keys);
    more.add(new Key(key, Optional.empty(), true));
    return new Keyring(ledger, more);
  }
}
