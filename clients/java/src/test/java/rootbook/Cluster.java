package rootbook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Real nodes, in a folder {@code c} whose first books give kim 10 BTC. */
final class Cluster {
  static final List<String> LEDGERS = List.of("ledger-1", "ledger-2", "ledger-3");

  final Path scratch;
  final Path folder;

  private final Map<String, Process> nodes = new HashMap<>();

  Cluster(Path scratch, String flags) throws Exception {
    this.scratch = scratch;
    folder = scratch.resolve("c");
    Files.writeString(scratch.resolve("books.csv"), "account,asset,balance\nkim,BTC,10\n");
    run("init c --genesis books.csv --base-port " + System.getenv("ROOTBOOK_PORT") + " " + flags);
  }

  static void eventually(String what, Callable<Boolean> holds) throws Exception {
    long deadline = System.currentTimeMillis() + 60_000;
    while (!holds.call()) {
      assertTrue(System.currentTimeMillis() < deadline, "gave up waiting until " + what);
      Thread.sleep(50);
    }
  }

  private ProcessBuilder command(String line, String... more) {
    var words = new ArrayList<>(List.of(System.getenv("ROOTBOOK")));
    words.addAll(List.of(line.trim().split(" ")));
    words.addAll(List.of(more));
    return new ProcessBuilder(words).directory(scratch.toFile()).redirectError(Redirect.INHERIT);
  }

  String run(String line, String... more) throws Exception {
    Process process = command(line, more).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), line + ": " + output);
    return output.strip();
  }

  void startAll() throws Exception {
    try (Stream<Path> all = Files.list(folder)) {
      for (Path node : all.filter(it -> Files.exists(it.resolve("node.toml"))).toList()) {
        start(node.getFileName().toString());
      }
    }
    awaitReady();
  }

  void shell(String script) throws Exception {
    assertEquals(0, new ProcessBuilder("sh", "-c", script).directory(scratch.toFile()).start().waitFor(), script);
  }

  Json ask() throws Exception {
    return Json.parse(run("status -c c --json"));
  }

  void awaitReady() throws Exception {
    eventually("all are ready", () -> status().stream().allMatch(it -> it.get("state").text().equals("ready")));
  }

  void start(String name) throws IOException {
    var log = Redirect.appendTo(scratch.resolve(name + ".log").toFile());
    nodes.put(name, command("node c/" + name).redirectErrorStream(true).redirectOutput(log).start());
  }

  void signal(String name, String signal) throws Exception {
    shell("kill -" + signal + " " + nodes.get(name).pid());
  }

  void kill(String name) throws InterruptedException {
    nodes.remove(name).destroyForcibly().waitFor();
  }

  void killAll() throws InterruptedException {
    for (String name : List.copyOf(nodes.keySet())) {
      kill(name);
    }
  }

  List<Json> status() throws Exception {
    return ask().get("nodes").array();
  }

  String leader() throws Exception {
    var found = new ArrayList<String>();
    eventually(
        "a node leads",
        () -> {
          Stream<Json> leaders = status().stream().filter(it -> it.nullable("leader").map(Json::bool).orElse(false));
          return found.addAll(leaders.map(it -> it.get("name").text()).toList());
        });
    return found.get(0);
  }

  /** The root of books with these rows. */
  String rootOf(String rows) throws Exception {
    Files.writeString(scratch.resolve("expected.csv"), "account,asset,balance\n" + rows);
    return Json.parse(run("root expected.csv --secret-file c/issuer/secret --json")).get("root").text();
  }
}
