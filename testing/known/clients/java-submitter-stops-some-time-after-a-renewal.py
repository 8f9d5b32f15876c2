"""The operator runs `certificates renew`, and sends roster.toml to all whom it names. The Java back end, on its own machine, goes on over the
connections that it has. Later the ledger nodes are restarted one by one. With --control nothing is renewed.
Run it from a checkout's root, or name one in ROOTBOOK_SOURCE."""
from lib import *

SOURCE = Path(os.environ.get("ROOTBOOK_SOURCE", ".")) / "clients/java/src/main/java/rootbook"
JACKSON = "/usr/share/java/jackson-core.jar"
BACK_END = """
public class BackEnd {
  public static void main(String[] words) throws Exception {
    var exchange = new rootbook.Exchange(java.nio.file.Path.of(words[0]));
    for (long id = 1; System.in.read() >= 0; id++) {
      System.out.println(exchange.openChanges(id, id - 1).add("alice", "BTC", java.math.BigDecimal.ONE).submit());
    }
  }
}
"""


def trial():
    with Site() as s:
        def submit():
            print(file=java.stdin, flush=True)
            return java.stdout.readline().strip()

        (s.home / "BackEnd.java").write_text(BACK_END)
        tool("javac", "-encoding", "UTF-8", "-d", s.home / "classes", "-cp", JACKSON, s.home / "BackEnd.java", *SOURCE.glob("*.java"))
        s.up()
        copy(s.x, s.home / "commands")
        java = s.servers["java"] = s.spawn("java", ["java", "-cp", f"{s.home / 'classes'}:{JACKSON}", "BackEnd", s.x],
                                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        need(submit().startswith("Saved"), "the first batch is not saved")
        if not CONTROL:
            must("certificates", "renew", "-c", s.c)
        answer, id = submit(), 2
        if answer.startswith("Saved"):
            for name in s.ledgers:
                s.kill(name, how=signal.SIGTERM)
                s.start(name)
                s.level()
            answer, id = submit(), 3
        if not answer.startswith("Saved"):
            saved(s.submit(id, "--after", id - 1, by=s.home / "commands"))
            return f"the command saves id {id} from as old a folder, but after 30 s Java says {answer}"


judge(trial)
