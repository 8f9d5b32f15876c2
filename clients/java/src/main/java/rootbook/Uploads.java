package rootbook;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.FutureTask;

/** Lets only the oldest open batches send their rows before they are submitted. */
final class Uploads {
  /** Each holds one of the leader's 16 places, and the batch whose turn it is must find one free. */
  private static final int MOST_SENT_EARLY = 4;

  private final Set<Upload> unfinished = new LinkedHashSet<>();

  /** A submit that starts once few older ones are under way, or else in its turn. */
  final class Upload extends FutureTask<Outcome> {
    private boolean isStarted;

    private Upload(Submit submit) {
      super(submit);
    }

    synchronized void start() {
      if (!isStarted) {
        Exchange.inBackground(this);
        isStarted = true;
      }
    }

    @Override
    protected void done() {
      remove(this);
    }
  }

  synchronized Upload add(Submit submit) {
    var upload = new Upload(submit);
    unfinished.add(upload);
    startOldest();
    return upload;
  }

  private synchronized void remove(Upload upload) {
    unfinished.remove(upload);
    startOldest();
  }

  private void startOldest() {
    unfinished.stream().limit(MOST_SENT_EARLY).forEach(Upload::start);
  }
}
