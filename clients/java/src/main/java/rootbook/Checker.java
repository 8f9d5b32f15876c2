package rootbook;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static rootbook.Refused.require;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Fetches what a link names from a proof server, and believes only what verifies. No account or key is sent. */
final class Checker {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(3)).build();
  private static final long ANSWER_SECONDS = 10;
  private static final long COSIGNATURE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long PAUSE_MS = 250;
  private static final int MOST_ANSWER_BYTES = 16 << 20;
  /** Well past any honest delay or clock error, on an exchange that closes batches all day. */
  private static final Duration SUSPECT_AGE = Duration.ofMinutes(10);
  private static final String DEBT = ".DEBT";

  private final Trust trust;
  private final Link link;
  private final byte[] account;
  private final List<byte[]> tags;
  private Optional<byte[]> token;

  private Checker(Trust trust, Link link) {
    this.trust = trust;
    this.link = link;
    token = link.token();
    account = Entries.account(link.account());
    tags = link.assets().stream().map(it -> Entries.tag(Entries.nonce(link.proofKey(), it), it, account)).toList();
  }

  /** Only silence or a 401, which may be one server's clock, leads to the next. So a second never hides a lie. */
  static Check check(Trust trust, String text) throws InterruptedException {
    try {
      var checker = new Checker(trust, Link.parse(text));
      var causes = new ArrayList<String>();
      boolean hasExpired = false;
      for (String server : checker.link.servers()) {
        try {
          return checker.askUntilCosigned(server);
        } catch (IOException silence) {
          causes.add(server + ": " + silence.getMessage());
        } catch (Refused refused) {
          if (!refused.getMessage().equals(Check.Failed.EXPIRED)) {
            throw refused;
          }
          hasExpired = true;
        }
      }
      return hasExpired ? new Check.Failed(Check.Failed.EXPIRED) : new Check.Unavailable(String.join("; ", causes));
    } catch (Refused refused) {
      return new Check.Failed(refused.getMessage());
    }
  }

  private Check.Verified askUntilCosigned(String server) throws IOException, InterruptedException {
    long began = System.nanoTime();
    Json proven = ask(server, link.batch());
    // A batch that closed during the wait for cosignatures has nothing that the user could have missed.
    boolean isOvertaken = proven.find("was_newest").map(Json::bool).orElse(false) && proven.get("behind").u64() > 0;
    for (Json answer = proven; ; ) {
      try {
        return verify(answer, proven.get("stale").bool() && !isOvertaken);
      } catch (Refused refused) {
        if (!refused.lacksCosigners) {
          throw refused;
        } else if (System.nanoTime() - began > COSIGNATURE_NANOS) {
          throw new IOException(refused.getMessage());
        }
      }
      Thread.sleep(PAUSE_MS);
      // Asking for the newest again would chase a root that is always newer than slow auditors.
      answer = ask(server, link.batch().or(() -> Optional.of(Long.toUnsignedString(proven.get("batch").u64()))));
      require(answer.get("batch").u64() == proven.get("batch").u64(), "the answer is for another batch");
    }
  }

  private Json ask(String server, Optional<String> batch) throws IOException, InterruptedException {
    String listed = tags.stream().map(tag -> '"' + Bytes.hex(tag) + '"').collect(joining(","));
    String fields = "\"tags\":[" + listed + "]" + batch.map(it -> ",\"batch\":" + it).orElse("");
    String query = "?wait_ms=800&cosigners=" + trust.mostDemanded() + (batch.isEmpty() ? "&catch_up=true&cosigned=true" : "");
    Reply reply = post(server + "/v1/checks" + query, fields);
    // The token was issued for other assets than the link now names.
    if (reply.status == 403 && token.isPresent()) {
      String names = link.assets().stream().map(it -> '"' + new String(it, US_ASCII) + '"').collect(joining(","));
      token = Optional.of(post(server + "/v1/tokens", "\"assets\":[" + names + "]").json().get("token").hex());
      reply = post(server + "/v1/checks" + query, fields);
      require(reply.status != 403, "the link's token is for another account");
    }
    return reply.json();
  }

  private record Reply(int status, String text) {
    Json json() throws IOException {
      if (status == 404 || status == 429 || status >= 500) {
        throw new IOException("it answered " + status);
      }
      require(status != 401, Check.Failed.EXPIRED);
      require(status == 200, status == 410 ? "that batch is no longer kept" : "the server answered " + status);
      return Json.parse(text);
    }
  }

  private Reply post(String url, String fields) throws IOException, InterruptedException {
    String body = "{" + fields + token.map(it -> ",\"token\":\"" + Bytes.hex(it) + '"').orElse("") + "}";
    HttpRequest request;
    try {
      request = HttpRequest.newBuilder(URI.create(url)).POST(HttpRequest.BodyPublishers.ofString(body)).build();
    } catch (IllegalArgumentException notAnAddress) {
      throw new Refused("the link has a faulty address");
    }
    var answer = new ByteArrayOutputStream();
    var tooLarge = new CompletableFuture<HttpResponse<Void>>();
    CompletableFuture<HttpResponse<Void>> call =
        HTTP.sendAsync(
            request,
            HttpResponse.BodyHandlers.ofByteArrayConsumer(
                part -> {
                  if (answer.size() > MOST_ANSWER_BYTES) {
                    tooLarge.completeExceptionally(new IOException("the answer is too large"));
                  } else {
                    part.ifPresent(answer::writeBytes);
                  }
                }));
    try {
      int status = call.applyToEither(tooLarge, HttpResponse::statusCode).get(ANSWER_SECONDS, TimeUnit.SECONDS);
      return new Reply(status, answer.toString(UTF_8));
    } catch (ExecutionException | TimeoutException silence) {
      throw new IOException(String.valueOf(silence.getCause() == null ? silence : silence.getCause()));
    } finally {
      call.cancel(true);
    }
  }

  private Check.Verified verify(Json answer, boolean isCalledStale) {
    Trust.Attested attested = trust.attest(answer);
    Header header = attested.header();
    String batch = Long.toUnsignedString(header.batch());
    require(answer.get("batch").u64() == header.batch() && batch.equals(link.batch().orElse(batch)), "the answer is for another batch");
    // Any made-up key finds nothing in the tree.
    Receipt.checkCertificate(attested.keyring(), link.certificate(), account, link.proofKey());

    List<Json> stated = answer.get("balances").array();
    require(stated.size() == tags.size(), "the answer has the wrong number of balances");
    var claims = new ArrayList<Proof.Claim>();
    var balances = new LinkedHashMap<String, BigDecimal>();
    var debts = new LinkedHashMap<String, BigDecimal>();
    for (int at = 0; at < tags.size(); at++) {
      Optional<BigDecimal> balance = Optional.of(stated.get(at).text()).filter(it -> !it.equals("0")).map(Entries::balance);
      claims.add(new Proof.Claim(tags.get(at), link.assets().get(at), balance));
      String asset = new String(link.assets().get(at), US_ASCII);
      if (asset.endsWith(DEBT) && !asset.equals(DEBT)) {
        debts.put(asset.substring(0, asset.length() - DEBT.length()), balance.orElse(BigDecimal.ZERO));
      } else {
        balances.put(asset, balance.orElse(BigDecimal.ZERO));
      }
    }
    Proof.requireAll(header.root(), claims, answer.get("proof").hex());

    // A server can lie about `stale`, but not about the signed time.
    Instant closedAt = Instant.ofEpochMilli(header.timeMs());
    boolean isOld = Duration.between(closedAt, Instant.now()).abs().compareTo(SUSPECT_AGE) > 0;
    return new Check.Verified(
        link.batch().isEmpty() && (isCalledStale || isOld),
        link.account(),
        Collections.unmodifiableMap(balances),
        Collections.unmodifiableMap(debts),
        attested.auditors(),
        header.batch(),
        closedAt,
        Bytes.hex(header.root()));
  }
}
