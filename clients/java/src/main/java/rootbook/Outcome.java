package rootbook;

import java.util.Map;
import java.util.OptionalInt;

/** What became of a batch. */
public sealed interface Outcome {
  /** Its root, in hex, is published. {@code batch} is the ledger's number for it. */
  record Saved(long batch, String root) implements Outcome {}

  /**
   * Nothing changed, and nothing that this submit sent can ever apply.
   *
   * @param code such as {@code overdraft}, of those in clients/README.md
   * @param row the row at fault, if one is, by the order in which rows were added, from 0
   * @param limit if it breaks a limit, the code's {@code asset} and its amounts
   */
  record Rejected(String code, OptionalInt row, Map<String, String> limit) implements Outcome {
    /** For any other reason. */
    public Rejected(String code, OptionalInt row) {
      this(code, row, Map.of());
    }
  }

  /** It may be saved yet. Submit the same rows again, or ask for its outcome. */
  record Unknown(String cause) implements Outcome {}
}
