package rootbook;

import java.nio.file.Path;
import java.util.Arrays;

/** Prints how long a link takes to check: {@code CheckTime TRUST LINK}. */
public final class CheckTime {
  private static final int RUNS = 21;

  private CheckTime() {}

  public static void main(String[] arguments) throws Exception {
    Trust trust = Trust.load(Path.of(arguments[0]));
    var timesMs = new long[RUNS];
    for (int run = 0; run < RUNS; run++) {
      long began = System.nanoTime();
      Check checked = trust.check(arguments[1]);
      timesMs[run] = (System.nanoTime() - began) / 1_000_000;
      if (!(checked instanceof Check.Verified)) {
        throw new IllegalStateException(checked.toString());
      }
    }
    long firstMs = timesMs[0];
    Arrays.sort(timesMs);
    System.out.printf("Java: first %d ms, median %d ms%n", firstMs, timesMs[RUNS / 2]);
  }
}
