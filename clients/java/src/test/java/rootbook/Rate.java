package rootbook;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;

/** Streams ROWS changes into each half second, and prints how long roots take: {@code Rate DIR ROWS BATCHES}. */
public final class Rate {
  private static final int STEPS = 50;
  private static final long STEP_NANOS = 10_000_000;

  private Rate() {}

  public static void main(String[] arguments) throws Exception {
    var exchange = new Exchange(Path.of(arguments[0]));
    int rows = Integer.parseInt(arguments[1]);
    var waitsMs = new double[Integer.parseInt(arguments[2])];
    var random = new Random();
    long id = exchange.lastId();
    long began = System.nanoTime();
    long due = began;
    for (int at = 0; at < waitsMs.length; at++, id++) {
      try (OpenBatch batch = exchange.openChanges(id + 1, id)) {
        for (int step = 0; step < STEPS; step++) {
          due += STEP_NANOS;
          Thread.sleep(Math.max(0, due - System.nanoTime()) / 1_000_000);
          for (int row = 0; row < rows / STEPS; row++) {
            String account = Integer.toString((int) (1_000_000 * Math.pow(random.nextDouble(), 3)));
            batch.add(account, "BTC", BigDecimal.valueOf(random.nextInt(1_000_000), 8));
          }
        }
        if (!(batch.submit() instanceof Outcome.Saved)) {
          throw new IllegalStateException("id " + (id + 1) + " was not saved");
        }
        waitsMs[at] = (System.nanoTime() - due) / 1e6;
      }
    }
    Arrays.sort(waitsMs);
    double changes = (double) rows * waitsMs.length;
    System.out.printf(
        "%.0f changes a second, %.1f CPU us each; close to root %.0f ms, and %.0f at worst%n",
        changes * 1e9 / (System.nanoTime() - began),
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e3 / changes,
        waitsMs[waitsMs.length / 2],
        waitsMs[waitsMs.length - 1]);
  }
}
