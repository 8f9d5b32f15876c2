package rootbook;

/** A receipt, a trust file, a name or an amount is invalid. The message names no account. */
public final class Refused extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  /** Everything that was signed is sound, so more cosignatures may yet mend it. */
  final boolean lacksCosigners;

  Refused(String message) {
    this(message, false);
  }

  Refused(String message, boolean lacksCosigners) {
    super(message);
    this.lacksCosigners = lacksCosigners;
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Refused(otherwise);
    }
  }
}
