package rootbook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsersTest {
  private static final String URL = "https://proofs.example";

  @TempDir Path scratch;
  private Cluster cluster;
  private Path folder;

  @BeforeEach
  void found() throws Exception {
    cluster = new Cluster(scratch, "--ledgers 1 --provers 1 --relays 1 --auditors 1");
    folder = cluster.folder.resolve("issuer");
  }

  @AfterEach
  void stop() throws InterruptedException {
    cluster.killAll();
  }

  @Test
  void keysAndLinksAreThoseOfTheCommand() throws Exception {
    var issuer = new Issuer(folder, URL + "/", URL + ":8443");
    for (String account : List.of("1001", "a b&c=d+e~*%#")) {
      assertEquals(cluster.run("key -c c", account), issuer.key(account));
      String command = "link -c c --url " + URL + " --url " + URL + ":8443";
      assertEquals(cluster.run(command, account, "btc", "USDT", "BTC"), issuer.link(account, "btc", "USDT", "BTC"));
    }
  }

  @Test
  void aWrongSecretAndAnAddressThatOthersCouldReadAreRefused() throws Exception {
    var urls = List.of("http://proofs.example", "http://127.0.0.1.example", "http://localhost@a.example", URL + "#");
    for (String url : urls) {
      assertThrows(Refused.class, () -> new Issuer(folder, url));
    }
    Files.writeString(folder.resolve("secret"), "00".repeat(32));
    assertThrows(IOException.class, () -> new Issuer(folder, URL));
  }

  @Test
  void aLinkGivesBalancesDebtsAndAuditorsAndNoServerCanChangeThem() throws Exception {
    cluster.startAll();
    Files.writeString(scratch.resolve("loan.csv"), "account,asset,change\nkim,USDT.DEBT,40\n");
    cluster.run("submit -c c loan.csv --id 1");
    Trust trust = Trust.load(cluster.folder.resolve("trust.json"));
    String link = cluster.run("link -c c kim BTC ETH USDT.DEBT").replace("&key", "&batch=1&key");
    var shown = assertInstanceOf(Check.Verified.class, trust.check(link));
    assertEquals(Map.of("BTC", BigDecimal.TEN, "ETH", BigDecimal.ZERO), shown.balances());
    assertEquals(Map.of("USDT", new BigDecimal(40)), shown.debts());
    assertEquals(List.of("auditor-1"), shown.auditors());
    link = link.replace("&batch=1", "");
    assertFalse(assertInstanceOf(Check.Verified.class, trust.check(link)).isStale());
    assertInstanceOf(Check.Failed.class, trust.check(link.substring(0, link.length() - 2)));
    assertInstanceOf(Check.Failed.class, trust.check(link.replace("=kim", "=lee")));

    String url = link.substring(0, link.indexOf("/#"));
    var edit = new AtomicReference<UnaryOperator<String>>();
    HttpServer between = relay(url, edit);
    String far = link.replace(url, "http://127.0.0.1:" + between.getAddress().getPort());
    String withSecond = far.replace("&key", "&also=" + URLEncoder.encode(url, UTF_8) + "&key");
    try {
      edit.set(answer -> answer.replace("\"40\"", "\"0\""));
      assertEquals(new Check.Failed("the proof is not this balance's"), trust.check(withSecond));
      edit.set(answer -> answer.replace("\"stale\":false", "\"stale\":true"));
      assertTrue(assertInstanceOf(Check.Verified.class, trust.check(far)).isStale());
    } finally {
      between.stop(0);
    }
    assertInstanceOf(Check.Unavailable.class, trust.check(far));
    assertEquals(shown, trust.check(withSecond));
  }

  @Test
  void aLinkServesForItsOwnAccountUntilItExpires() throws Exception {
    cluster.startAll();
    Trust trust = Trust.load(cluster.folder.resolve("trust.json"));
    String old = cluster.run("link -c c kim BTC");
    var issuer = new Issuer(folder, old.substring(0, old.indexOf("/#")));
    String early = issuer.withTokens().link("kim", "BTC");
    cluster.run("links -c c --last 1hour");
    String naming = issuer.link("kim").replace("&token", "&assets=BTC&token");
    for (String link : List.of(early, issuer.link("kim", "BTC"), naming, cluster.run("link -c c kim BTC"))) {
      assertEquals(Map.of("BTC", BigDecimal.TEN), assertInstanceOf(Check.Verified.class, trust.check(link)).balances());
    }
    cluster.run("prove -c c kim BTC --proof-key", issuer.key("kim"));
    String mixed = old.replace("&key", "&" + issuer.key("lee").split("&")[0] + "&key");
    assertEquals(new Check.Failed("the link's token is for another account"), trust.check(mixed));
    assertTrue(assertInstanceOf(Check.Failed.class, trust.check(old)).hasExpired());

    // One server's clock may be wrong.
    HttpServer refusing = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    refusing.createContext("/", call -> call.sendResponseHeaders(401, -1));
    refusing.start();
    try {
      String first = "http://127.0.0.1:" + refusing.getAddress().getPort();
      String link = new Issuer(folder, first, old.substring(0, old.indexOf("/#"))).link("kim", "BTC");
      assertInstanceOf(Check.Verified.class, trust.check(link));
    } finally {
      refusing.stop(0);
    }
    cluster.run("links -c c --last 1second");
    Cluster.eventually("it expires", () -> trust.check(early) instanceof Check.Failed failed && failed.hasExpired());
  }

  /** Passes on what the server at {@code url} answers, after an edit. */
  private static HttpServer relay(String url, AtomicReference<UnaryOperator<String>> edit) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        call -> {
          var body = HttpRequest.BodyPublishers.ofByteArray(call.getRequestBody().readAllBytes());
          var request = HttpRequest.newBuilder(URI.create(url + call.getRequestURI())).POST(body).build();
          String answer = HttpClient.newHttpClient().sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body();
          call.sendResponseHeaders(200, 0);
          call.getResponseBody().write(edit.get().apply(answer).getBytes(UTF_8));
          call.close();
        });
    server.start();
    return server;
  }

  @Test
  void aRealReceiptGivesItsBalanceOrAbsenceAndNoOther() throws Exception {
    cluster.startAll();
    Trust trust = Trust.load(cluster.folder.resolve("trust.json"));
    String receipt = cluster.run("prove -c c kim BTC");
    assertEquals(Optional.of(BigDecimal.TEN), trust.verify(receipt).balance());
    assertEquals(1, trust.verify(receipt).cosigners());
    assertEquals(Optional.empty(), trust.verify(cluster.run("prove -c c kim ETH")).balance());
    assertThrows(Refused.class, () -> trust.verify(receipt.replace("\"10\"", "\"11\"")));
  }
}
