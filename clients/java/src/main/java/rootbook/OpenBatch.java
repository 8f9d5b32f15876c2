package rootbook;

import java.math.BigDecimal;
import java.time.Instant;

/**
 * A batch whose rows go to the ledger as they are added. Closing it without {@link #submit} gives it
 * up, and it is then never saved.
 */
public final class OpenBatch implements AutoCloseable {
  private final Exchange exchange;
  private final Frames frames;
  private final Uploads.Upload upload;

  OpenBatch(Exchange exchange, Frames frames, Uploads.Upload upload) {
    this.exchange = exchange;
    this.frames = frames;
    this.upload = upload;
  }

  /**
   * Adds a row, and never waits. In a batch of changes, a negative amount is a debit.
   *
   * @throws Refused for a bad name or amount, which is left out while the batch stays open
   */
  public OpenBatch add(String account, String asset, BigDecimal amount) {
    frames.add(account, asset, amount);
    return this;
  }

  /**
   * States a deposit, or a withdrawal if {@code flow} is negative, for the ledger's limits. It changes no balance.
   *
   * @throws Refused as {@link #add} does
   */
  public OpenBatch addFlow(String asset, BigDecimal flow) {
    frames.addFlow(asset, flow);
    return this;
  }

  /** Ends the rows, with the time now in the header, and waits for the outcome. */
  public Outcome submit() {
    return submit(System.currentTimeMillis(), false);
  }

  /** Likewise, with the time at which the exchange closed the batch. */
  public Outcome submit(Instant closedAt) {
    return submit(Math.max(0, closedAt.toEpochMilli()), true);
  }

  private Outcome submit(long timeMs, boolean isStated) {
    frames.close(new Frames.Closed(timeMs, isStated, System.nanoTime()));
    upload.start();
    return exchange.await(upload);
  }

  @Override
  public void close() {
    upload.cancel(true);
  }
}
