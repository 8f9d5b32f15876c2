package rootbook;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** What came of {@link Trust#check}. */
public sealed interface Check {
  /**
   * The proof holds, under a root that is cosigned as the trust file demands.
   *
   * @param isStale the link asks for the newest batch, and recent trades may be missing from this one
   * @param balances in the link's order, with zero for no balance
   * @param debts what the user owes: {@code USDT.DEBT} is here as {@code USDT}, and not among the balances
   * @param auditors the names of those who cosigned, sorted
   */
  record Verified(
      boolean isStale,
      String account,
      Map<String, BigDecimal> balances,
      Map<String, BigDecimal> debts,
      List<String> auditors,
      long batch,
      Instant closedAt,
      String root)
      implements Check {}

  /** No server could answer, or auditors have yet to cosign. That says nothing of the books, so try again. */
  record Unavailable(String cause) implements Check {}

  /** The link is damaged or has expired, or an answer does not hold. Unless it has expired, somebody must look. */
  record Failed(String cause) implements Check {
    static final String EXPIRED = "the link has expired: sign in to the exchange and ask for a new one";

    public boolean hasExpired() {
      return cause.equals(EXPIRED);
    }
  }
}
