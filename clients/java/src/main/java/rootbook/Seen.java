package rootbook;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static rootbook.Refused.require;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The newest header that the exchange has been answered with, by which a ledger that was put back
 * halts. It is shared with the commands by the rules of clients/README.md.
 *
 * <p>Java cannot take their {@code flock}, so this writes only {@code seen.BATCH}, which needs none.
 */
final class Seen {
  private static final String SIDE_FILE = "seen.";
  private static final int SECTOR_BYTES = 512;
  private static final int HASH_DIGITS = 64;

  private final Path folder;
  /** In hex: headers whose signatures need not be checked again. */
  private volatile String lastKept = "";

  private volatile String lastChecked = "";

  Seen(Path folder) {
    this.folder = folder;
  }

  /** A damaged file is an error, since it may have held the only sign of a rollback. */
  Optional<Header> read() throws IOException {
    try {
      // In the order in which a header moves, so that none is missed on its way.
      return newer(newer(inSideFiles(), inDraft()), inSeen());
    } catch (Refused damage) {
      throw new IOException("cannot use " + folder.resolve("seen") + ": " + damage.getMessage());
    }
  }

  /** It is durable once this returns. */
  void keep(Header header) throws IOException {
    lastKept = header.hex();
    Path draft = folder.resolve(".seen-" + UUID.randomUUID());
    try {
      try (var file = FileChannel.open(draft, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        ByteBuffer line = ByteBuffer.wrap((header.hex() + "\n").getBytes(US_ASCII));
        while (line.hasRemaining()) {
          file.write(line);
        }
        file.force(true);
      }
      Files.move(draft, folder.resolve(SIDE_FILE + header.batch()), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    try (var listing = FileChannel.open(folder)) {
      listing.force(true);
    }
    for (Path earlier : sideFiles()) {
      if (Long.parseLong(earlier.getFileName().toString().substring(SIDE_FILE.length())) < header.batch()) {
        Files.deleteIfExists(earlier);
      }
    }
  }

  private List<Path> sideFiles() throws IOException {
    try (Stream<Path> listed = Files.list(folder)) {
      return listed.filter(it -> it.getFileName().toString().matches("seen\\.[0-9]{1,18}")).sorted().toList();
    }
  }

  private Optional<Header> inSideFiles() throws IOException {
    Optional<Header> newest = Optional.empty();
    List<Path> done = List.of();
    // One that has gone was replaced by a later one.
    for (List<Path> files = sideFiles(); !files.equals(done); files = sideFiles()) {
      for (Path file : files) {
        newest = newer(newest, header(bytes(file)));
      }
      done = files;
    }
    return newest;
  }

  /** Only a crash leaves a header there. One that is not whole was never reported as saved. */
  private Optional<Header> inDraft() throws IOException {
    try {
      return header(bytes(folder.resolve(".seen.next")));
    } catch (Refused notWhole) {
      return Optional.empty();
    }
  }

  private Optional<Header> inSeen() throws IOException {
    while (true) {
      byte[] written = bytes(folder.resolve("seen"));
      try {
        return header(written);
      } catch (Refused damage) {
        byte[] last = bytes(folder.resolve(".seen.last"));
        // A read can also meet a write that is half done.
        if (!Arrays.equals(written, bytes(folder.resolve("seen")))) {
          continue;
        }
        if (last != null && isTornFrom(written, last)) {
          return header(last);
        }
        throw damage;
      }
    }
  }

  /** Whether it has one of the copy's two sectors, and another header's beside that. */
  private static boolean isTornFrom(byte[] damaged, byte[] copy) {
    int length = copy.length;
    if (damaged.length != length || length <= SECTOR_BYTES) {
      return false;
    }
    int differences = 0;
    for (int at = 0; at < length; at++) {
      differences += damaged[at] == copy[at] ? 0 : 1;
    }
    return differences > HASH_DIGITS
        && new String(damaged, US_ASCII).strip().matches("\\p{XDigit}+")
        && (Arrays.equals(damaged, 0, SECTOR_BYTES, copy, 0, SECTOR_BYTES)
            || Arrays.equals(damaged, SECTOR_BYTES, length, copy, SECTOR_BYTES, length));
  }

  /** Null if there is no such file. A link to a missing volume is an error. */
  private static byte[] bytes(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException missing) {
      if (Files.isSymbolicLink(file)) {
        throw missing;
      }
      return null;
    }
  }

  /** Nothing for no file, or for another ledger's header, which would protect nothing. */
  private Optional<Header> header(byte[] written) throws IOException {
    if (written == null) {
      return Optional.empty();
    }
    String hex = Json.withoutMark(new String(written, UTF_8)).strip();
    Header header = Header.decode(Bytes.fromHex(hex));
    if (!hex.equals(lastKept) && !hex.equals(lastChecked)) {
      Keyring keyring = Trust.load(folder.resolveSibling("trust.json")).keyring;
      checkSignature(header, keyring);
      if (!Arrays.equals(header.ledger(), keyring.ledger())) {
        return Optional.empty();
      }
      lastChecked = hex;
    }
    return Optional.of(header);
  }

  private static void checkSignature(Header header, Keyring keyring) {
    Stream<byte[]> listed = keyring.keys().stream().map(Keyring.Key::bytes);
    List<byte[]> keys = Stream.concat(Stream.of(header.nextKey()), listed).toList();
    List<byte[]> named = keys.stream().filter(it -> Arrays.equals(Signed.keyId(it), header.keyId())).toList();
    if (named.isEmpty()) {
      // The trust file may be older than a change of key, and then only the ledger can tell.
      require(keys.stream().noneMatch(key -> naming(key, header).isBy(key)), "its key's id is damaged");
    } else {
      require(named.stream().anyMatch(header.signed()::isBy), "its signature is wrong");
    }
  }

  /** The header, had it named that key as its signer. Only the next key follows the id. */
  private static Signed naming(byte[] key, Header header) {
    byte[] message = header.signed().message().clone();
    System.arraycopy(Signed.keyId(key), 0, message, message.length - 40, 8);
    return new Signed(message, header.signed().signature());
  }

  private static Optional<Header> newer(Optional<Header> one, Optional<Header> other) {
    return one.isEmpty() || other.filter(it -> it.isLaterThan(one.get())).isPresent() ? other : one;
  }
}
