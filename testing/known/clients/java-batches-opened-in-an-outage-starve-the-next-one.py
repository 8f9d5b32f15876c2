"""A Java back end opens and fills a batch every 500 ms, and submits each once the one before is saved, as its README says. It repeats
one that is unknown. The ledger is away for 20 s. With --control that is 3 s. Run it from a checkout's root, or name one in ROOTBOOK_SOURCE."""
from lib import *

SOURCE = Path(os.environ.get("ROOTBOOK_SOURCE", ".")) / "clients/java/src/main/java/rootbook"
JACKSON = "/usr/share/java/jackson-core.jar"
BACK_END = """
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.concurrent.*;
import rootbook.*;

public class BackEnd {
  public static void main(String[] words) throws Exception {
    var exchange = new Exchange(Path.of(words[0]));
    var filled = new LinkedBlockingQueue<OpenBatch>();
    new Thread(new FutureTask<Void>(() -> {
      for (long id = 1; ; id++) {
        OpenBatch batch = fill(exchange, id);
        Thread.sleep(500);
        filled.add(batch);
      }
    })).start();
    for (long id = 1; ; id++) {
      Outcome outcome = filled.take().submit();
      for (; !(outcome instanceof Outcome.Saved); outcome = fill(exchange, id).submit()) {
        System.out.println("id " + id + ": " + outcome);
      }
      System.out.println("saved " + id);
    }
  }

  static OpenBatch fill(Exchange exchange, long id) throws Exception {
    return exchange.openChanges(id, id - 1).add("alice", "BTC", BigDecimal.ONE);
  }
}
"""


def trial():
    with Site(relays=1, provers=0, auditors=0) as s:
        def count():
            return s.log("java").count("saved ")

        (s.home / "BackEnd.java").write_text(BACK_END)
        tool("javac", "-encoding", "UTF-8", "-d", s.home / "classes", "-cp", JACKSON, s.home / "BackEnd.java", *SOURCE.glob("*.java"))
        s.up()
        s.servers["java"] = s.spawn("java", ["java", "-cp", f"{s.home / 'classes'}:{JACKSON}", "BackEnd", s.x])
        need(wait(lambda: count() >= 5, 60), f"nothing is saved: {s.log('java')[-300:]}")
        s.kill(*s.ledgers)
        away = 3 if CONTROL else 20
        time.sleep(away)
        s.start(*s.ledgers)
        goal = count() + 2 * away
        need(wait(lambda: all(s.status().get(name, {}).get("state") == "ready" for name in s.ledgers), 60), "the ledger is not back")
        if not wait(lambda: count() >= goal, 75):
            said = need("429" in s.log("java") and s.log("java").splitlines()[-1], f"it is only slow: {s.log('java')[-300:]}")
            last = ask("status", "-c", s.c)["id"]
            other = s.submit(last + 1, "--after", last, "--timeout", 10)
            return f"75 s after the ledger is back, {goal - count()} batches of the outage still wait: {said}. `rootbook submit` of the next id says {other.get('outcome')}"


judge(trial)
