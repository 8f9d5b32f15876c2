package rootbook;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.TimeUnit;

/** One submit, by "Submitting with safe retries" in clients/README.md. It ends when it is interrupted. */
final class Submit implements Callable<Outcome> {
  /** A ticket that every fence stops. */
  private static final long ENDED = 0;
  /** The ticket of a batch that is known to be saved, which no fence stops. */
  private static final long SAVED = -1;

  private static final int MOST_SLOW_TICKETS = 8;
  private static final long FENCE_MARGIN_MS = 4;
  private static final long MOST_BEHIND_MS = 5000;
  private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Ledger ledger;
  private final long id;
  private final long after;
  private final Frames frames;
  private final byte[] name = new byte[16];
  private final long beganNanos = System.nanoTime();
  private final long beganMs = System.currentTimeMillis();
  private final Roster rosterAtFirst;
  /** The leader that gave the first ticket. */
  private Ledger.Leader first;

  private long ticket;

  /** Call it as the submit begins, since an {@code outcome} from then on must end it. */
  Submit(Ledger ledger, long id, long after, Frames frames) throws IOException {
    this.ledger = ledger;
    this.id = id;
    this.after = after;
    this.frames = frames;
    rosterAtFirst = ledger.folder.read().roster();
    RANDOM.nextBytes(name);
  }

  @Override
  public Outcome call() throws InterruptedException {
    if (!takeTicket()) {
      return new Outcome.Unknown("it was not sent, since `outcome` may have been asked after it began");
    }
    for (Ledger.Leader leader = first; ; leader = ledger.find(Ledger.NO_ID)) {
      // A restore loses the fences, and replaces the exchange's key.
      if (!rosterAtFirst.lists(leader.ownKey())) {
        return new Outcome.Unknown("the exchange's key was replaced meanwhile, as by a restore");
      }
      try {
        Optional<Outcome> outcome = attempt(leader);
        if (outcome.isPresent()) {
          return outcome.get();
        }
      } catch (IOException cause) {
        ledger.trouble = cause.toString();
      }
      Thread.sleep(Ledger.RETRY_PAUSE_MS);
    }
  }

  /** Only the two sides' stopwatches tell whether a fence came before this submit began. */
  private boolean takeTicket() throws InterruptedException {
    for (int calls = 0; calls < MOST_SLOW_TICKETS; calls++) {
      Ledger.Leader leader = ledger.find(id);
      first = first == null ? leader : first;
      ticket = first.ticket().get("ticket").u64();
      long sentMs = NANOSECONDS.toMillis(leader.sent() - beganNanos);
      // The steady clock misses a suspension.
      long answeredMs =
          1 + Math.max(NANOSECONDS.toMillis(leader.answered() - beganNanos), System.currentTimeMillis() - beganMs);
      Optional<Long> fencedMsAgo = leader.ticket().nullable("fenced_ms_ago").map(Json::u64);
      if (fencedMsAgo.isEmpty() || fencedMsAgo.get() >= answeredMs) {
        return true;
      }
      if (fencedMsAgo.get() <= sentMs + FENCE_MARGIN_MS) {
        ticket = ENDED;
        return !leader.ticket().find("fence_may_be_older").map(Json::bool).orElse(false);
      }
    }
    return false;
  }

  /** Nothing if it must be tried again. */
  private Optional<Outcome> attempt(Ledger.Leader leader) throws IOException, InterruptedException {
    long mostRows = leader.ticket().get("max_rows").u64();
    // Its buffer grows as needed, and the frames are in memory anyway.
    var body = new SubmissionPublisher<ByteBuffer>(Runnable::run, Integer.MAX_VALUE);
    try (var call = new Call(ledger, leader, "/v1/batches", BodyPublishers.fromPublisher(body))) {
      // A frame that has no subscriber yet would be dropped.
      while (!body.hasSubscribers() && !call.response.isDone()) {
        boolean isSlow = System.nanoTime() - leader.answered() > KEEP_ALIVE_NANOS;
        if (isSlow && ledger.find(Ledger.NO_ID).term() != leader.term()) {
          return Optional.empty();
        }
        NANOSECONDS.sleep(200_000);
      }
      body.submit(ByteBuffer.wrap(frames.opening(id, leader.term(), name)));
      long wrote = System.nanoTime();
      for (int sent = 0; !call.response.isDone(); ) {
        Frames.Ready ready = frames.from(sent);
        if (ready.rows() > mostRows) {
          call.response.cancel(true);
          return refuseAsTooLarge();
        }
        sent += ready.frames().size();
        boolean isQuiet = ready.frames().isEmpty() && System.nanoTime() - wrote > KEEP_ALIVE_NANOS;
        for (byte[] frame : isQuiet ? List.of(Frames.KEEP_ALIVE) : ready.frames()) {
          body.submit(ByteBuffer.wrap(frame));
          wrote = System.nanoTime();
        }
        if (ready.closed().isPresent()) {
          if (isClockSlow(ready.closed().get())) {
            String cause = "it was not sent, since this machine's clock is behind the ledger's";
            return Optional.of(new Outcome.Unknown(cause));
          }
          byte[] close = frames.closing(ticket, after, isSaved(after) ? SAVED : ticket);
          body.submit(ByteBuffer.wrap(new Bytes().add(frames.flows()).add(close).toArray()));
          body.close();
          break;
        }
      }
      Optional<Json> answer = call.await(this::isArriving);
      if (call.status() == 507) {
        return refuse("disk_full").filter(it -> !(it instanceof Outcome.Saved));
      }
      return answer.flatMap(it -> ledger.outcomeIn(it, id));
    }
  }

  private boolean isArriving(Json ticket) {
    List<Json> reading = ticket.find("reading").map(Json::array).orElse(List.of());
    return reading.stream().anyMatch(it -> it.text().equals(Bytes.hex(name)));
  }

  private long lastIdAtFirst() {
    return first.ticket().nullable("last_id").map(Json::u64).orElse(-1L);
  }

  private boolean isSaved(long other) {
    return other == lastIdAtFirst() || other == ledger.savedId.get();
  }

  /** A header's time could never be corrected. A saved id keeps the time that it has. */
  private boolean isClockSlow(Frames.Closed closed) {
    long sinceTicketMs = NANOSECONDS.toMillis(closed.nanos() - first.answered());
    Optional<Long> ledgersMs = first.ticket().nullable("now_ms").map(it -> it.u64() + sinceTicketMs);
    boolean isBehind = ledgersMs.filter(it -> it - closed.timeMs() > MOST_BEHIND_MS).isPresent();
    return isBehind && !closed.isStated() && lastIdAtFirst() < id;
  }

  private Optional<Outcome> refuseAsTooLarge() throws InterruptedException {
    frames.awaitClose();
    if (fitsNow()) {
      return Optional.empty();
    }
    Optional<Outcome> outcome = refuse("too_many_rows");
    if (outcome.orElseThrow() instanceof Outcome.Saved) {
      // Another writer may just have saved these very rows, under a higher limit.
      return fitsNow() ? Optional.empty() : Optional.of(rejected("saved_with_other_rows"));
    }
    return outcome;
  }

  private boolean fitsNow() throws InterruptedException {
    return frames.from(0).rows() <= ledger.find(Ledger.NO_ID).ticket().get("max_rows").u64();
  }

  /**
   * Only the log can say "rejected", since the id may be saved. A fence ends every submit of it, so
   * that waits for the close: a batch that is abandoned must end nothing.
   */
  private Optional<Outcome> refuse(String code) throws InterruptedException {
    frames.awaitClose();
    Outcome outcome = ledger.fence(id);
    return Optional.of(outcome instanceof Outcome.Rejected ? rejected(code) : outcome);
  }

  private static Outcome rejected(String code) {
    return new Outcome.Rejected(code, OptionalInt.empty());
  }
}
