package rootbook;

import java.util.List;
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
   * @param breaches the first 2,000 limits that it breaks, all of which an approval waives. If there is a
   *     {@code limit} and this is empty, the node does not know them, and a new submit lists them.
   */
  record Rejected(String code, OptionalInt row, Map<String, String> limit, List<Breach> breaches) implements Outcome {
    /** For a batch that breaks at most one limit. */
    public Rejected(String code, OptionalInt row, Map<String, String> limit) {
      this(code, row, limit, limit.isEmpty() ? List.of() : List.of(new Breach(code, row, limit)));
    }

    /** For any other reason. */
    public Rejected(String code, OptionalInt row) {
      this(code, row, Map.of());
    }
  }

  /** One limit that a batch breaks, with the fields of {@link Rejected}. */
  record Breach(String code, OptionalInt row, Map<String, String> limit) {}

  /** It may be saved yet. Submit the same rows again, or ask for its outcome. */
  record Unknown(String cause) implements Outcome {}
}
