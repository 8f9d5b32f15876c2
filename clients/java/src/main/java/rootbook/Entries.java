package rootbook;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static rootbook.Refused.require;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** From an account, an asset and an amount to what the tree commits to (section 2 of the spec). */
final class Entries {
  private static final int DECIMALS = 18;
  private static final int MOST_WHOLE_DIGITS = 21;
  private static final Pattern ASSET = Pattern.compile("[A-Za-z0-9._-]{1,20}");
  private static final Pattern AMOUNT = Pattern.compile("0*([0-9]{1,21}(?:\\.[0-9]{1,18})?)");

  private Entries() {}

  static byte[] account(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    require(bytes.length >= 1 && bytes.length <= 128, "an account is 1 to 128 bytes");
    // Half a surrogate pair is encoded as a question mark, which would be another account.
    require(text.equals(new String(bytes, UTF_8)), "the account is not valid Unicode");
    return bytes;
  }

  static byte[] asset(String text) {
    require(ASSET.matcher(text).matches(), "an asset is 1 to 20 characters of A-Z 0-9 . _ -");
    return text.toUpperCase(Locale.ROOT).getBytes(US_ASCII);
  }

  /** A balance as a receipt has it, which is never zero. */
  static BigDecimal balance(String text) {
    Matcher digits = AMOUNT.matcher(text);
    require(digits.matches(), "an amount is digits, then perhaps a point and 1 to 18 more");
    var balance = new BigDecimal(digits.group(1));
    require(units(balance).signum() > 0, "a balance of zero is no entry");
    return new BigDecimal(balance.stripTrailingZeros().toPlainString());
  }

  /** Its size, in units of 10^-18. Nothing is rounded. */
  static BigInteger units(BigDecimal amount) {
    if (amount.signum() == 0) {
      return BigInteger.ZERO;
    }
    BigDecimal exact = amount.scale() > DECIMALS ? amount.stripTrailingZeros() : amount;
    require(exact.scale() <= DECIMALS, "an amount has at most 18 decimals");
    // Before it is written out, since an exponent may stand for a billion digits.
    require((long) exact.precision() - exact.scale() <= MOST_WHOLE_DIGITS, "the amount is too large");
    BigInteger units = exact.setScale(DECIMALS).unscaledValue().abs();
    require(units.bitLength() <= 128, "the amount is too large");
    return units;
  }

  /** With no leading zeros. */
  static byte[] digits(BigInteger units) {
    byte[] signed = units.toByteArray();
    return signed[0] == 0 ? Arrays.copyOfRange(signed, 1, signed.length) : signed;
  }

  static byte[] proofKey(byte[] secret, byte[] account) {
    return new Bytes().add(account).hmac(secret);
  }

  static byte[] nonce(byte[] proofKey, byte[] asset) {
    return new Bytes().u8(2).add(proofKey).add(Arrays.copyOf(asset, 20)).sha256();
  }

  static byte[] tag(byte[] nonce, byte[] asset, byte[] account) {
    return new Bytes().u8(3).add(nonce).addShort(asset).add(account).sha256();
  }

  static byte[] valueHash(byte[] tag, BigDecimal balance, byte[] asset) {
    byte[] digits = digits(units(balance));
    var value = new Bytes().add(Arrays.copyOf(tag, 16)).add(new byte[16 - digits.length]);
    return value.add(digits).add(asset).sha256();
  }
}
