package rootbook;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/** One request to a leader. A paused or cut-off one closes no connection, so this watches for another. */
final class Call implements AutoCloseable {
  /** How long a leader may be silent before every node is asked whether it still leads. */
  private static final long SUSPICION_MS = 150;
  /** How long a leader that has read the whole request may take to answer it. */
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(20_000);

  final CompletableFuture<HttpResponse<String>> response;

  private final Ledger ledger;
  private final Ledger.Leader leader;

  Call(Ledger ledger, Ledger.Leader leader, String path, BodyPublisher body) throws IOException {
    this.ledger = ledger;
    this.leader = leader;
    response = ledger.post(leader.node(), path, body);
  }

  /**
   * Nothing if it was refused, failed or was overtaken.
   *
   * @param isArriving whether a ticket shows that the leader is still reading this request
   */
  Optional<Json> await(Predicate<Json> isArriving) throws InterruptedException {
    long readAt = System.nanoTime();
    while (!hasEndedWithin(SUSPICION_MS)) {
      try (var search = ledger.new Search(Ledger.NO_ID)) {
        Optional<Ledger.Leader> found = search.poll(0);
        while (found.isEmpty() && !hasEndedWithin(Ledger.RETRY_PAUSE_MS)) {
          found = search.poll(0);
        }
        if (found.filter(it -> isArriving.test(it.ticket())).isPresent()) {
          readAt = System.nanoTime();
        }
        boolean isOvertaken = found.filter(it -> it.term() != leader.term()).isPresent();
        if (!response.isDone() && (isOvertaken || System.nanoTime() - readAt > TIMEOUT_NANOS)) {
          return Optional.empty();
        }
      }
    }
    return ledger.body(leader.node(), response);
  }

  /** The status of its answer, or 0. */
  int status() {
    return response.handle((answer, failure) -> answer == null ? 0 : answer.statusCode()).getNow(0);
  }

  private boolean hasEndedWithin(long waitMs) throws InterruptedException {
    try {
      response.get(waitMs, MILLISECONDS);
      return true;
    } catch (ExecutionException failed) {
      return true;
    } catch (TimeoutException notYet) {
      return false;
    }
  }

  @Override
  public void close() {
    response.cancel(true);
  }
}
