package rootbook;

/** A receipt, a trust file, a name or an amount is invalid. The message names no account. */
public final class Refused extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  Refused(String message) {
    super(message);
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Refused(otherwise);
    }
  }
}
