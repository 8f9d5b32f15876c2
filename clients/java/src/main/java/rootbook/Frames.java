package rootbook;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.zip.CRC32;

/**
 * A batch as the frames of {@code POST /v1/batches}. Every attempt must cut the rows alike, so they
 * are kept. One thread adds rows, and another sends them.
 */
final class Frames {
  static final int CHANGES = 1;
  static final int BALANCES = 2;
  static final byte[] KEEP_ALIVE = new Bytes().u8('K').crc().toArray();

  private static final int CHUNK_ROWS = 512;
  private static final int MOST_FLOWS = 16_384;
  private static final int PLAIN = 0;
  /** The longest that a row waits for others to travel with. */
  private static final long LINGER_MS = 2;

  /** In milliseconds since 1970, with {@link System#nanoTime} of the close. */
  record Closed(long timeMs, boolean isStated, long nanos) {}

  /** The frames from some index on, how many rows all frames have, and the close if no more will come. */
  record Ready(List<byte[]> frames, int rows, Optional<Closed> closed) {}

  private final int kind;
  private final List<byte[]> frames = new ArrayList<>();
  private final Bytes table = new Bytes();
  private final Map<String, BigDecimal> flows = new TreeMap<>();
  private Bytes chunk = new Bytes();
  private int cutRows;
  private int rows;
  private Closed closed;

  Frames(int kind) {
    this.kind = kind;
  }

  /** A row that is refused leaves nothing behind. */
  void add(String account, String asset, BigDecimal amount) {
    Refused.require(kind == CHANGES || amount.signum() >= 0, "a balance cannot be negative");
    byte[] digits = Entries.digits(Entries.units(amount));
    byte[] accountBytes = Entries.account(account);
    byte[] assetBytes = Entries.asset(asset);
    synchronized (this) {
      if (closed != null) {
        throw new IllegalStateException("the batch is closed");
      }
      chunk.addShort(accountBytes).addShort(assetBytes);
      chunk.u8(digits.length | (amount.signum() < 0 ? 0x80 : 0)).add(digits);
      if (++rows - cutRows == CHUNK_ROWS) {
        cut();
      }
    }
  }

  synchronized void addFlow(String asset, BigDecimal flow) {
    if (closed != null) {
      throw new IllegalStateException("the batch is closed");
    }
    String name = new String(Entries.asset(asset), US_ASCII);
    Refused.require(flows.containsKey(name) || flows.size() < MOST_FLOWS, "too many assets have flows");
    BigDecimal sum = flows.getOrDefault(name, BigDecimal.ZERO).add(checked(flow));
    flows.put(name, checked(sum));
  }

  private static BigDecimal checked(BigDecimal amount) {
    BigDecimal size = new BigDecimal(Entries.units(amount), 18);
    return amount.signum() < 0 ? size.negate() : size;
  }

  synchronized void close(Closed time) {
    if (closed != null) {
      throw new IllegalStateException("the batch is closed");
    }
    cut();
    closed = time;
    notifyAll();
  }

  synchronized Closed awaitClose() throws InterruptedException {
    while (closed == null) {
      wait();
    }
    return closed;
  }

  /** Waits only a moment. */
  synchronized Ready from(int index) throws InterruptedException {
    if (index == frames.size() && closed == null) {
      wait(LINGER_MS);
      cut();
    }
    return new Ready(List.copyOf(frames.subList(index, frames.size())), cutRows, Optional.ofNullable(closed));
  }

  private void cut() {
    if (rows == cutRows) {
      return;
    }
    byte[] bytes = chunk.toArray();
    byte[] checksum = Bytes.sha256(bytes);
    var frame = new Bytes().u8('R').u32(cutRows).u32(rows - cutRows).u8(PLAIN).u32(bytes.length);
    frames.add(frame.add(checksum).crc().add(bytes).toArray());
    table.u32(bytes.length).add(checksum);
    chunk = new Bytes();
    cutRows = rows;
  }

  byte[] opening(long id, long term, byte[] submit) {
    return new Bytes().u8('O').u8(1).u64(id).u64(term).u8(kind).add(submit).crc().toArray();
  }

  /** No bytes if none were stated. */
  synchronized byte[] flows() {
    if (flows.isEmpty()) {
      return new byte[0];
    }
    var pairs = new StringJoiner(",");
    flows.forEach((asset, flow) -> pairs.add(asset + "=" + flow.stripTrailingZeros().toPlainString()));
    byte[] text = pairs.toString().getBytes(US_ASCII);
    var checksum = new CRC32();
    checksum.update(text);
    return new Bytes().u8('F').u32(text.length).u32((int) checksum.getValue()).crc().add(text).toArray();
  }

  synchronized byte[] closing(long ticket, long after, long afterTicket) {
    byte[] digest = new Bytes().u8(kind).u32(rows).add(table.toArray()).sha256();
    var frame = new Bytes().u8('C').u64(ticket).u32(rows).add(digest).u8(1).u64(closed.timeMs);
    // The zeros say that no batch before this one is still undecided.
    return frame.u8(1).u64(after).u64(afterTicket).add(new byte[33]).crc().toArray();
  }
}
