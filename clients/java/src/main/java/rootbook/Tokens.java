package rootbook;

import java.util.Arrays;
import java.util.List;

/** The tokens that proof servers demand where links expire. */
final class Tokens {
  private static final long DAY_MS = 86_400_000;
  private static final int ACCOUNT_BYTES = 128;

  private Tokens() {}

  static byte[] issue(byte[] secret, byte[] ledger, long issuedMs, byte[] account, List<byte[]> tags) {
    byte[] dayKey = purpose(3).add(ledger).u64(issuedMs / DAY_MS).hmac(secret);
    byte[] seal = Arrays.copyOf(purpose(4).add(ledger).u64(issuedMs).add(account).hmac(secret), 16);
    var token = Bytes.preamble('W').u64(issuedMs).add(seal);
    for (int block = 0, at = 0; at < ACCOUNT_BYTES; block++) {
      for (byte mask : purpose(5).add(seal).u8(block).hmac(secret)) {
        token.u8(mask ^ (at < account.length ? account[at] : 0xFF));
        at++;
      }
    }
    token.add(mark(dayKey, issuedMs, seal)).u8(tags.size() >> 8).u8(tags.size());
    tags.forEach(tag -> token.add(mark(dayKey, issuedMs, tag)));
    return token.toArray();
  }

  private static Bytes purpose(int number) {
    return new Bytes().u8(0xFF).u8(number);
  }

  private static byte[] mark(byte[] dayKey, long issuedMs, byte[] part) {
    return Arrays.copyOf(new Bytes().u64(issuedMs).add(part).hmac(dayKey), 10);
  }
}
