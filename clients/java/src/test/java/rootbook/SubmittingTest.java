package rootbook;

import static java.math.BigDecimal.ONE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubmittingTest {
  private static final String NO_FOLLOWERS = "--provers 0 --relays 0 --auditors 0";
  private static final Duration BRIEFLY = Duration.ofSeconds(3);

  @TempDir Path scratch;
  private Cluster cluster;
  private Exchange exchange;

  private void start(String flags) throws Exception {
    cluster = new Cluster(scratch, NO_FOLLOWERS + " " + flags);
    cluster.startAll();
    exchange = new Exchange(cluster.folder, Duration.ofSeconds(60));
  }

  @AfterEach
  void stop() throws InterruptedException {
    cluster.killAll();
  }

  private static OpenBatch payment(Exchange exchange, long id, long after, long amount) throws IOException {
    var size = BigDecimal.valueOf(amount);
    return exchange.openChanges(id, after).add("lee", "btc", size).add("kim", "BTC", size.negate());
  }

  private Outcome pay(long id, long amount) throws IOException {
    return payment(exchange, id, id - 1, amount).submit();
  }

  private static Outcome rejected(String code) {
    return new Outcome.Rejected(code, OptionalInt.empty());
  }

  private Outcome saved(long batch, long paid) throws Exception {
    return new Outcome.Saved(batch, cluster.rootOf("kim,BTC,%d\nlee,BTC,%d\n".formatted(10 - paid, paid)));
  }

  @Test
  void aWithdrawalMustBeStatedOnceItsAssetIsBalanced() throws Exception {
    start("--ledgers 1");
    Files.writeString(scratch.resolve("limits.csv"), "asset,balanced\nBTC,yes\n");
    cluster.run("limits -c c --set limits.csv");
    var limit = Map.of("asset", "BTC", "change", "-1", "flow", "0");
    var unstated = exchange.openChanges(1, 0).add("kim", "BTC", ONE.negate());
    assertEquals(new Outcome.Rejected("unbalanced", OptionalInt.empty(), limit), unstated.submit());
    var stated = exchange.openChanges(1, 0).add("kim", "BTC", ONE.negate());
    stated.addFlow("btc", new BigDecimal("-1E+1")).addFlow("BTC", new BigDecimal("9.00"));
    assertEquals(new Outcome.Saved(1, cluster.rootOf("kim,BTC,9\n")), stated.submit());
  }

  @Test
  void aRejectionListsEveryLimitThatAnApprovalWouldWaive() throws Exception {
    start("--ledgers 1");
    Files.writeString(scratch.resolve("limits.csv"), "asset,balanced\n*,yes\n");
    cluster.run("limits -c c --set limits.csv");
    Outcome outcome = exchange.openChanges(1, 0).add("kim", "BTC", ONE).add("kim", "ETH", ONE).submit();
    var assets = assertInstanceOf(Outcome.Rejected.class, outcome).breaches().stream().map(it -> it.limit().get("asset"));
    assertEquals(List.of("BTC", "ETH"), assets.sorted().toList());
  }

  @Test
  void anIdAppliesOnceOnlyInItsTurnAndIsFreeAfterARejection() throws Exception {
    start("--ledgers 1");
    assertEquals(new Outcome.Rejected("overdraft", OptionalInt.of(1)), pay(1, 11));
    assertEquals(saved(1, 3), pay(1, 3));
    assertEquals(saved(1, 3), pay(1, 3));
    assertEquals(rejected("saved_with_other_rows"), pay(1, 4));
    assertEquals(rejected("not_after"), pay(3, 1));
    assertEquals(saved(1, 3), exchange.outcome(1));
    assertEquals(1, exchange.lastId());
    Files.writeString(scratch.resolve("same.csv"), "account,asset,change\nkim,BTC,-3\nlee,BTC,3\n");
    cluster.run("submit -c c same.csv --id 1");
  }

  @Test
  void aRowIsTakenExactlyOrRefusedAndLeftOut() throws Exception {
    start("--ledgers 1");
    String largest = "340282366920938463463.374607431768211455";
    OpenBatch batch = exchange.openBalances(1, 0).add("kim", "BTC", BigDecimal.ZERO);
    for (String amount : List.of("-1", "1e-19", "1e999999999", "340282366920938463464")) {
      assertThrows(Refused.class, () -> batch.add("lee", "BTC", new BigDecimal(amount)));
    }
    for (String account : List.of("", "é".repeat(65), "\ud800")) {
      assertThrows(Refused.class, () -> batch.add(account, "BTC", ONE));
    }
    assertThrows(Refused.class, () -> batch.add("lee", "ıı", ONE));
    batch.add("é😀", "X", new BigDecimal(largest)).add("07", "X", new BigDecimal("1.000000000000000001000"));
    Outcome outcome = batch.add("7", "X", new BigDecimal("1E+3")).submit(Instant.EPOCH);
    String books = "é😀,X," + largest + "\n07,X,1.000000000000000001\n7,X,1000\n";
    assertEquals(new Outcome.Saved(1, cluster.rootOf(books)), outcome);
  }

  @Test
  void aBatchThatIsGivenUpOrEndedByOutcomeIsNeverSaved() throws Exception {
    start("--ledgers 1");
    payment(exchange, 1, 0, 5).close();
    OpenBatch open = payment(exchange, 1, 0, 6);
    assertEquals(rejected("fenced"), new Exchange(cluster.folder).outcome(1));
    assertFalse(open.submit() instanceof Outcome.Saved);
    for (int id = 1; id <= 5; id++) {
      assertEquals(rejected("fenced"), exchange.outcome(id));
      assertEquals(saved(id, id), pay(id, 1));
    }
  }

  /** To the ledger it looks like one that began after the question. */
  @Test
  void outcomeEndsASubmitThatHasNoTicketYet() throws Exception {
    start("--ledgers 1");
    Path addresses = cluster.folder.resolve("exchange/addresses.toml");
    Path elsewhere = scratch.resolve("elsewhere");
    cluster.shell("cp -r c elsewhere");
    // The last of the leased ports, on which nothing listens.
    int unused = Integer.parseInt(System.getenv("ROOTBOOK_PORT")) + 19;
    Files.writeString(addresses, "ledger-1 = \"127.0.0.1:" + unused + "\"\n");
    OpenBatch cutOff = payment(exchange, 1, 0, 5);
    Thread.sleep(100);
    assertEquals(rejected("fenced"), new Exchange(elsewhere).outcome(1));
    Files.delete(addresses);
    assertFalse(cutOff.submit() instanceof Outcome.Saved);
    assertEquals(0, exchange.lastId());
  }

  @Test
  void tooManyRowsNeverHidesASavedIdAndARaisedLimitCounts() throws Exception {
    start("--ledgers 1 --max-rows 2");
    assertEquals(rejected("too_many_rows"), payment(exchange, 1, 0, 1).add("max", "X", ONE).submit());
    assertEquals(saved(1, 1), pay(1, 1));
    assertEquals(rejected("saved_with_other_rows"), payment(exchange, 1, 0, 1).add("max", "X", ONE).submit());
    OpenBatch large = payment(exchange, 2, 1, 1).add("max", "X", ONE).add("max", "X", ONE.negate());
    cluster.run("max-rows -c c 10 --now");
    assertEquals(saved(2, 2), large.submit());
  }

  @Test
  void everyBatchAppliesOnceThroughKilledAndPausedLeaders() throws Exception {
    start("");
    var faults =
        new FutureTask<Void>(
            () -> {
              for (int round = 0; round < 4; round++) {
                String leader = cluster.leader();
                long before = exchange.lastId();
                cluster.signal(leader, round % 2 == 0 ? "KILL" : "STOP");
                Cluster.eventually("batches are saved without it", () -> exchange.lastId() > before + 3);
                cluster.kill(leader);
                cluster.start(leader);
                cluster.awaitReady();
              }
              return null;
            });
    new Thread(faults).start();
    OpenBatch next = exchange.openChanges(1, 0);
    Outcome last = null;
    long id = 0;
    while (!faults.isDone()) {
      id++;
      OpenBatch batch = next;
      for (int row = 0; row < 2000; row++) {
        batch.add("counter", "X", ONE);
      }
      next = exchange.openChanges(id + 1, id).add("early", "X", BigDecimal.ZERO);
      last = batch.submit();
      assertEquals(id, assertInstanceOf(Outcome.Saved.class, last, last.toString()).batch());
    }
    next.close();
    faults.get();
    assertEquals(new Outcome.Saved(id, cluster.rootOf("kim,BTC,10\ncounter,X," + 2000 * id + "\n")), last);
  }

  /** The later batches once took all of the leader's places, as they can after an outage. */
  @Test
  void manyOpenBatchesLeaveTheLeaderRoomForTheOneWhoseTurnItIs() throws Exception {
    start("--ledgers 1");
    var later = new ArrayList<OpenBatch>();
    for (int id = 2; id <= 24; id++) {
      later.add(payment(exchange, id, id - 1, 0));
    }
    // A batch that is let go has reached the leader by then.
    Thread.sleep(2000);
    assertEquals(saved(1, 1), pay(1, 1));
    for (OpenBatch batch : later) {
      assertInstanceOf(Outcome.Saved.class, batch.submit());
    }
    assertEquals(24, exchange.lastId());
  }

  @Test
  void withoutAMajorityItIsUnknownUntilSentAgain() throws Exception {
    start("");
    OpenBatch batch = payment(new Exchange(cluster.folder, BRIEFLY), 1, 0, 1);
    List<String> paused = Cluster.LEDGERS.subList(0, 2);
    for (String name : paused) {
      cluster.signal(name, "STOP");
    }
    assertInstanceOf(Outcome.Unknown.class, batch.submit());
    for (String name : paused) {
      cluster.signal(name, "CONT");
    }
    assertEquals(saved(1, 1), pay(1, 1));
  }

  @Test
  void theNewestHeaderIsSharedWithTheCommandsAndDamageStopsIt() throws Exception {
    start("--ledgers 1");
    Path own = cluster.folder.resolve("exchange");
    assertEquals(saved(1, 1), pay(1, 1));
    assertEquals(saved(2, 2), pay(2, 1));
    cluster.shell("test ! -e c/exchange/seen.1 && test -e c/exchange/seen.2");
    Files.writeString(scratch.resolve("empty.csv"), "account,asset,change\n");
    cluster.run("submit -c c empty.csv --id 3 --after 2");
    assertEquals(3, new Seen(own).read().orElseThrow().batch());
    String header = Files.readString(own.resolve("seen"));
    var damaged = new StringBuilder(header);
    damaged.setCharAt(100, header.charAt(100) == '0' ? '1' : '0');
    Files.writeString(own.resolve("seen"), damaged);
    Outcome outcome = payment(new Exchange(cluster.folder, BRIEFLY), 4, 3, 1).submit();
    assertTrue(assertInstanceOf(Outcome.Unknown.class, outcome).cause().contains("seen"), outcome.toString());
    Files.writeString(own.resolve("seen"), header);
    assertEquals(3, exchange.lastId());
  }

  /** Only the header that this library kept shows that the disk and the store were put back. */
  @Test
  void aLedgerThatWasPutBackSavesNothing() throws Exception {
    start("--ledgers 1");
    assertEquals(saved(1, 1), pay(1, 1));
    cluster.killAll();
    cluster.shell("cp -r c/ledger-1/data old-data && cp -r c/store old-store");
    cluster.start("ledger-1");
    assertEquals(saved(2, 2), pay(2, 1));
    cluster.killAll();
    cluster.shell("rm -r c/ledger-1/data && mv old-data c/ledger-1/data");
    // In place, since a copy of the folder would show.
    cluster.shell("cd c/store && for file in $(find . -type f); do test -e ../../old-store/$file || rm $file; done");
    cluster.shell("cp -r old-store/. c/store");
    cluster.start("ledger-1");
    Cluster.eventually(
        "it halts",
        () -> {
          assertInstanceOf(Outcome.Unknown.class, payment(new Exchange(cluster.folder, BRIEFLY), 2, 1, 5).submit());
          // `status` would show it the header too.
          return Files.readString(scratch.resolve("ledger-1.log")).contains("halt");
        });
  }

  @Test
  void aNodeWhoseKeyTheRosterLacksIsSentNothing() throws Exception {
    start("--ledgers 1");
    assertEquals(saved(1, 1), pay(1, 1));
    var brief = new Exchange(cluster.folder, BRIEFLY);
    Path roster = cluster.folder.resolve("exchange/roster.toml");
    Path kept = Files.copy(roster, scratch.resolve("roster.toml"));
    String other = "key = \"" + "11".repeat(32) + "\"";
    Files.writeString(roster, Files.readString(roster).replaceFirst("key = \"\\w+\"", other));
    assertInstanceOf(Outcome.Unknown.class, payment(brief, 2, 1, 1).submit());
    Files.copy(kept, roster, StandardCopyOption.REPLACE_EXISTING);
    assertEquals(1, exchange.lastId());
  }

  /** The exchange's folder as a machine of its own would have it. */
  private Path copyOfTheFolder() throws Exception {
    cluster.shell("mkdir own && cp -r c/exchange own");
    return scratch.resolve("own");
  }

  @Test
  void anOldRosterGivesWayOnlyToALaterOneThatIsSigned() throws Exception {
    start("--ledgers 1");
    Path own = copyOfTheFolder();
    cluster.run("certificates renew -c c");
    assertEquals(saved(1, 1), payment(new Exchange(own), 1, 0, 1).submit());

    var folder = new Folder(own.resolve("exchange"));
    String old = folder.read().rosterText();
    String later = Files.readString(cluster.folder.resolve("exchange/roster.toml"));
    folder.learn(later.replace("\"ledger-1\"", "\"ledger-9\""));
    assertEquals(old, folder.read().rosterText());
    folder.learn(later);
    folder.learn(old);
    assertEquals(later, folder.read().rosterText());
  }

  @Test
  void aLeaderThatTheOldRosterLacksIsFound() throws Exception {
    start("");
    Path own = copyOfTheFolder();
    String leader = cluster.leader();
    Path roster = own.resolve("exchange/roster.toml");
    // As it was before that node was added.
    String table = "\\[\\[members]]\nname = \"" + leader + "\"[^\\[]*";
    Files.writeString(roster, Files.readString(roster).replaceFirst("edition \\d+", "edition 0").replaceFirst(table, ""));
    assertEquals(2, new Folder(own.resolve("exchange")).read().nodes().size());
    assertEquals(saved(1, 1), payment(new Exchange(own), 1, 0, 1).submit());
  }

  @Test
  void aSubmitThatWasCalledRejectedDoesNotApplyAfterARestore() throws Exception {
    start("--ledgers 1");
    assertEquals(saved(1, 1), pay(1, 1));
    OpenBatch open = payment(exchange, 2, 1, 5);
    assertEquals(rejected("fenced"), exchange.outcome(2));
    Cluster.eventually("it is stored", () -> cluster.ask().nullable("stored_id").map(Json::u64).orElse(0L) == 1);
    cluster.killAll();
    cluster.shell("rm -r c/ledger-1/data");
    cluster.run("restore -c c");
    cluster.startAll();
    assertInstanceOf(Outcome.Unknown.class, open.submit());
    assertEquals(saved(2, 2), pay(2, 1));
  }
}
