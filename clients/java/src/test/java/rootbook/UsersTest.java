package rootbook;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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
