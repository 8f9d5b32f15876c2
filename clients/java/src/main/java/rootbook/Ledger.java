package rootbook;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Single calls to the ledger nodes, and the search for their leader. */
final class Ledger {
  /** For a call that only looks for the leader. It is the highest id, which no batch can have. */
  static final long NO_ID = -1;

  static final long RETRY_PAUSE_MS = 15;
  /** How long the last leader has before every node is asked. */
  private static final long HEAD_START_MS = 100;

  private static final long LONGEST_PAUSE_MS = 250;
  private static final long TICKET_TIMEOUT_NANOS = MILLISECONDS.toNanos(2000);

  /** A node that gave a ticket, and when that was asked for and answered, by {@link System#nanoTime}. */
  record Leader(Folder.Node node, String ownKey, Json ticket, long sent, long answered) {
    long term() {
      return ticket.get("term").u64();
    }
  }

  private record Asked(CompletableFuture<?> call, long sent) {}

  final Folder folder;
  /** The highest id that this process has seen saved, or -1. */
  final AtomicLong savedId = new AtomicLong(-1);
  /** The newest reason why a call failed. */
  volatile String trouble = "no ledger node has answered";

  private final Seen seen;
  private final RosterFetcher rosters;
  private volatile String lastLeader = "";

  Ledger(Path exchange) {
    folder = new Folder(exchange);
    seen = new Seen(exchange);
    rosters = new RosterFetcher(folder, cause -> trouble = cause.toString());
  }

  /** The node's disk may have been put back, so every call shows it the newest header. */
  CompletableFuture<HttpResponse<String>> post(Folder.Node node, String path, BodyPublisher body)
      throws IOException {
    var request = HttpRequest.newBuilder(node.address().resolve(path)).POST(body);
    seen.read().ifPresent(header -> request.header("rootbook-seen", header.hex()));
    return node.client().sendAsync(request.build(), BodyHandlers.ofString());
  }

  /** The body of a call that has ended with status 200. Anything else is noted as trouble. */
  Optional<Json> body(Folder.Node node, CompletableFuture<HttpResponse<String>> ended) {
    try {
      HttpResponse<String> response = ended.join();
      if (response.statusCode() == 200) {
        return Optional.of(Json.parse(response.body()));
      }
      trouble = node.name() + ": " + response.body() + " (HTTP " + response.statusCode() + ")";
    } catch (RuntimeException failure) {
      if (!ended.isCancelled()) {
        trouble = node.name() + ": " + (failure.getCause() == null ? failure : failure.getCause());
      }
    }
    return Optional.empty();
  }

  /** Nothing for an answer that decides nothing. Only a header that is kept counts as saved. */
  Optional<Outcome> outcomeIn(Json answer, long id) {
    switch (answer.get("outcome").text()) {
      case "saved":
        Header header = Header.decode(answer.get("header").hex());
        try {
          seen.keep(header);
        } catch (IOException cause) {
          return Optional.of(new Outcome.Unknown("cannot write exchange/seen: " + cause));
        }
        savedId.accumulateAndGet(id, Math::max);
        return Optional.of(new Outcome.Saved(header.batch(), Bytes.hex(header.root())));
      case "rejected":
        Outcome.Breach reason = reasonIn(answer.get("reason"));
        var breaches = answer.nullable("breaches").map(Json::array).orElse(List.of()).stream().map(Ledger::reasonIn);
        return Optional.of(new Outcome.Rejected(reason.code(), reason.row(), reason.limit(), breaches.toList()));
      default:
        return Optional.empty();
    }
  }

  private static Outcome.Breach reasonIn(Json reason) {
    OptionalInt row = reason.find("row").stream().mapToInt(it -> (int) it.u64()).findAny();
    var limit = new HashMap<String, String>();
    for (String field : List.of("asset", "amount", "most", "change", "flow")) {
      reason.find(field).ifPresent(value -> limit.put(field, value.text()));
    }
    return new Outcome.Breach(reason.get("code").text(), row, Map.copyOf(limit));
  }

  /** Asks for a ticket until some node gives one. */
  Leader find(long id) throws InterruptedException {
    try (var search = new Search(id)) {
      while (true) {
        Optional<Leader> found = search.poll(RETRY_PAUSE_MS);
        if (found.isPresent()) {
          return found.get();
        }
      }
    }
  }

  /** Ends every submit of {@code id} that is under way, unless it is saved. */
  Outcome fence(long id) throws InterruptedException {
    while (true) {
      Leader leader = find(id);
      String query = "{\"id\":" + id + ",\"ticket\":" + leader.ticket.get("ticket").u64() + "}";
      long began = System.nanoTime();
      try (var call = new Call(this, leader, "/v1/outcome", BodyPublishers.ofString(query))) {
        Optional<Outcome> outcome = call.await(ticket -> false).flatMap(it -> outcomeIn(it, id));
        if (outcome.orElse(null) instanceof Outcome.Rejected) {
          // Otherwise a submit that follows at once could take itself for one that this has ended.
          long tookMs = NANOSECONDS.toMillis(System.nanoTime() - began);
          Thread.sleep(Math.max(5, Math.min(tookMs + 1, LONGEST_PAUSE_MS)));
        }
        if (outcome.isPresent()) {
          return outcome.get();
        }
      } catch (IOException cause) {
        trouble = cause.toString();
      }
      Thread.sleep(RETRY_PAUSE_MS);
    }
  }

  /** Calls for a ticket, in rounds. A call that is slow runs on beside later ones. */
  final class Search implements AutoCloseable {
    private final long id;
    private final BlockingQueue<Leader> found = new LinkedBlockingQueue<>();
    private final Map<String, Asked> newest = new HashMap<>();
    private final List<CompletableFuture<?>> calls = new ArrayList<>();
    private long nextRound = System.nanoTime();
    private long pauseMs = RETRY_PAUSE_MS;
    private boolean isFirstRound = true;
    private boolean asksAll;

    Search(long id) {
      this.id = id;
    }

    Optional<Leader> poll(long waitMs) throws InterruptedException {
      boolean hasLastLeaderFailed = !asksAll && calls.stream().allMatch(CompletableFuture::isDone);
      if (found.isEmpty() && (hasLastLeaderFailed || System.nanoTime() - nextRound >= 0)) {
        startRound();
      }
      Optional<Leader> leader = Optional.ofNullable(found.poll(waitMs, MILLISECONDS));
      leader.ifPresent(it -> lastLeader = it.node.name());
      return leader;
    }

    private void startRound() {
      asksAll = !isFirstRound || lastLeader.isEmpty();
      isFirstRound = false;
      nextRound = System.nanoTime() + MILLISECONDS.toNanos(asksAll ? pauseMs : HEAD_START_MS);
      pauseMs = asksAll ? Math.min(2 * pauseMs, LONGEST_PAUSE_MS) : pauseMs;
      calls.removeIf(CompletableFuture::isDone);
      try {
        Folder.Contents contents = folder.read();
        if (pauseMs == LONGEST_PAUSE_MS) {
          rosters.askIfDue(contents);
        }
        for (Folder.Node node : contents.nodes()) {
          Asked asked = newest.get(node.name());
          boolean isDue = asked == null || asked.call.isDone() || System.nanoTime() - asked.sent > TICKET_TIMEOUT_NANOS;
          if (isDue && (asksAll || node.name().equals(lastLeader))) {
            ask(node, contents.ownKey());
          }
        }
      } catch (IOException cause) {
        trouble = cause.toString();
      }
    }

    private void ask(Folder.Node node, String ownKey) throws IOException {
      long sent = System.nanoTime();
      var call = post(node, "/v1/ticket", BodyPublishers.ofString("{\"id\":" + Long.toUnsignedString(id) + "}"));
      call.whenComplete(
          (response, failure) ->
              body(node, call)
                  .ifPresent(it -> found.add(new Leader(node, ownKey, it, sent, System.nanoTime()))));
      calls.add(call);
      newest.put(node.name(), new Asked(call, sent));
    }

    @Override
    public void close() {
      calls.forEach(call -> call.cancel(true));
    }
  }
}
