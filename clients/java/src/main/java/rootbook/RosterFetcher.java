package rootbook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Asks the ledger nodes for a later roster, since the leader may be a new node, or have a new address or key. */
final class RosterFetcher {
  private static final long MOST_BYTES = 2 << 20;
  private static final long PAUSE_NANOS = SECONDS.toNanos(1);
  private static final long TIMEOUT_SECONDS = 10;

  private final Folder folder;
  private final Consumer<IOException> onTrouble;
  private long due = System.nanoTime();

  RosterFetcher(Folder folder, Consumer<IOException> onTrouble) {
    this.folder = folder;
    this.onTrouble = onTrouble;
  }

  /** It does not wait for the answers. A roster is signed, so any server may hand it over. */
  synchronized void askIfDue(Folder.Contents contents) {
    if (System.nanoTime() - due < 0) {
      return;
    }
    due = System.nanoTime() + PAUSE_NANOS;
    String path = "/v1/roster?after=" + Long.toUnsignedString(contents.roster().edition());
    for (Folder.Node node : contents.nodes()) {
      var request = HttpRequest.newBuilder(node.address().resolve(path)).build();
      var call = contents.anyServer().sendAsync(request, RosterFetcher::textUnlessTooLong);
      call.thenAccept(response -> learn(response.body()));
      CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, SECONDS).execute(() -> call.cancel(true));
    }
  }

  private static BodySubscriber<String> textUnlessTooLong(ResponseInfo response) {
    long length = response.headers().firstValueAsLong("Content-Length").orElse(Long.MAX_VALUE);
    return length <= MOST_BYTES ? BodySubscribers.ofString(UTF_8) : BodySubscribers.replacing("");
  }

  private void learn(String offered) {
    try {
      folder.learn(offered);
    } catch (IOException cause) {
      onTrouble.accept(cause);
    }
  }
}
