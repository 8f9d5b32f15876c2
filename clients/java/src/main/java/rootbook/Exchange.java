package rootbook;

import static rootbook.Refused.require;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The exchange's way into its ledger. Keep one for the life of the process, and share it between
 * threads. Every call rides through changes of leader, and takes up changes to the folder.
 */
public final class Exchange {
  private final Ledger ledger;
  private final Duration patience;
  private final Uploads uploads = new Uploads();

  /** Calls keep trying for 30 s. {@code cluster} needs only {@code trust.json} and {@code exchange/}. */
  public Exchange(Path cluster) throws IOException {
    this(cluster, Duration.ofSeconds(30));
  }

  /** Calls keep trying for {@code patience} before the outcome is unknown. Nothing is dialled yet. */
  public Exchange(Path cluster, Duration patience) throws IOException {
    this.ledger = new Ledger(cluster.toAbsolutePath().resolve("exchange"));
    this.patience = patience;
    ledger.folder.read();
  }

  /**
   * Opens a batch of credits and debits, which is saved only if {@code after} is then the last saved
   * id. It may be opened and filled at any time, but submit it only once that batch is saved.
   */
  public OpenBatch openChanges(long id, long after) throws IOException {
    return open(id, after, new Frames(Frames.CHANGES));
  }

  /** Likewise, for new balances. Zero removes an entry. */
  public OpenBatch openBalances(long id, long after) throws IOException {
    return open(id, after, new Frames(Frames.BALANCES));
  }

  /** Says for certain what became of {@code id}, after ending every submit of it that is under way. */
  public Outcome outcome(long id) {
    require(id >= 0, "an id cannot be negative");
    return await(start(() -> ledger.fence(id)));
  }

  /** The last saved id. */
  public long lastId() throws IOException, InterruptedException {
    Future<Long> asking = start(() -> ledger.find(Ledger.NO_ID).ticket().get("last_id").u64());
    try {
      return asking.get(TimeUnit.NANOSECONDS.convert(patience), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException cause) {
      throw new IOException(ledger.trouble, cause);
    } finally {
      asking.cancel(true);
    }
  }

  private OpenBatch open(long id, long after, Frames frames) throws IOException {
    require(id >= 0 && after >= 0, "an id cannot be negative");
    return new OpenBatch(this, frames, uploads.add(new Submit(ledger, id, after, frames)));
  }

  private static <T> Future<T> start(Callable<T> work) {
    var task = new FutureTask<>(work);
    inBackground(task);
    return task;
  }

  static void inBackground(Runnable task) {
    var thread = new Thread(task, "rootbook");
    thread.setDaemon(true);
    thread.start();
  }

  /** Only the ledger can say "rejected", so anything else that ends the wait is "unknown". */
  Outcome await(Future<Outcome> outcome) {
    try {
      return outcome.get(TimeUnit.NANOSECONDS.convert(patience), TimeUnit.NANOSECONDS);
    } catch (TimeoutException outOfPatience) {
      return new Outcome.Unknown(ledger.trouble);
    } catch (ExecutionException failure) {
      return new Outcome.Unknown(failure.getCause().toString());
    } catch (CancellationException closed) {
      return new Outcome.Unknown("the batch was given up");
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      return new Outcome.Unknown("the thread was interrupted");
    } finally {
      outcome.cancel(true);
    }
  }
}
