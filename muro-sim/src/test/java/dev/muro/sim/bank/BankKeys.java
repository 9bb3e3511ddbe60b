package dev.muro.sim.bank;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The bank's rows. Each account is followed by its ledger rows, so a split keeps them together. */
public final class BankKeys {
  /**
   * An account's state. {@code version} counts its transfers, and each assigns {@code lastAmount}.
   */
  public record Account(long balance, long version, long lastAmount) {
    public Account(long balance, long version) {
      this(balance, version, 0);
    }

    public Account addAmount(long amount) {
      return new Account(balance + amount, version + 1, amount);
    }

    public Bytes encode() {
      return Bytes.wrap(
          ByteBuffer.allocate(24).putLong(balance).putLong(version).putLong(lastAmount).array());
    }

    public static Account decode(@Nullable Bytes value) {
      ByteBuffer buffer = ByteBuffer.wrap(requireNonNull(value, "account is missing").unwrap());
      return new Account(buffer.getLong(), buffer.getLong(), buffer.getLong());
    }
  }

  private static final int KEY_SPACE = 1000;
  private static final int ACCOUNT_KEY_LENGTH = 8;

  private BankKeys() {}

  public static Bytes encodeAccountKey(int account) {
    return Bytes.wrap(
        ByteBuffer.allocate(ACCOUNT_KEY_LENGTH).putInt(KEY_SPACE).putInt(account).array());
  }

  public static Bytes encodeLedgerKey(int account, long transferId) {
    return Bytes.wrap(
        ByteBuffer.allocate(16).putInt(KEY_SPACE).putInt(account).putLong(transferId).array());
  }

  /** Returns the span of the accounts from {@code first} up to but excluding {@code end}. */
  public static Span getAccountSpan(int first, int end) {
    return new Span(encodeAccountKey(first), encodeAccountKey(end));
  }

  public static boolean isAccountKey(Bytes key) {
    return key.length() == ACCOUNT_KEY_LENGTH;
  }

  public static int decodeAccount(Bytes key) {
    return ByteBuffer.wrap(key.unwrap()).getInt(4);
  }

  public static long decodeTransferId(Bytes ledgerKey) {
    return ByteBuffer.wrap(ledgerKey.unwrap()).getLong(ACCOUNT_KEY_LENGTH);
  }

  public static Bytes encodeAmount(long amount) {
    return Bytes.wrap(ByteBuffer.allocate(8).putLong(amount).array());
  }

  public static long decodeAmount(Bytes value) {
    return ByteBuffer.wrap(value.unwrap()).getLong();
  }
}
