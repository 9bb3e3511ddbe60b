package dev.muro.sim.bank;

import dev.muro.common.Bytes;
import dev.muro.txn.api.Escrow;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.ValueTransformer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds encoded amounts to accounts, whose balances may not fall below zero. */
public final class AccountTransformer implements ValueTransformer {
  @Override
  public @Nullable Bytes transformValue(Bytes value, Bytes operation) {
    return createEscrow().admitsDelta(value, operation) ? applyDelta(value, operation) : null;
  }

  @Override
  public Bytes applyDelta(Bytes value, Bytes delta) {
    BankKeys.Account before = BankKeys.Account.decode(value);
    BankKeys.Account after = before.addAmount(BankKeys.decodeAmount(delta));
    boolean isOverridden = delta.length() > Long.BYTES;
    return (isOverridden
            ? new BankKeys.Account(after.balance(), after.version(), before.lastAmount())
            : after)
        .encode();
  }

  @Override
  public Bytes stripConditions(Bytes delta) {
    return delta;
  }

  @Override
  public long findChangedFields(Bytes oldValue, Bytes newValue) {
    BankKeys.Account before = BankKeys.Account.decode(oldValue);
    BankKeys.Account after = BankKeys.Account.decode(newValue);
    return (before.balance() == after.balance() ? 0 : FieldLock.toMask(0))
        | (before.version() == after.version() ? 0 : FieldLock.toMask(1))
        | (before.lastAmount() == after.lastAmount() ? 0 : FieldLock.toMask(2));
  }

  @Override
  public long findDeltaFields(Bytes delta) {
    return FieldLock.toMask(0) | FieldLock.toMask(1) | FieldLock.toMask(2);
  }

  /** A filter is the one balance that matches. */
  @Override
  public boolean mayMatch(Bytes value, Bytes filter) {
    return BankKeys.Account.decode(value).balance() == BankKeys.decodeAmount(filter);
  }

  @Override
  public Escrow createEscrow() {
    return new Escrow() {
      private long pendingDebits;
      private long pendingCredits;
      private Bytes lastPosition = Bytes.EMPTY;

      @Override
      public boolean declinesDelta(Bytes value, Bytes delta) {
        return BankKeys.Account.decode(value).balance()
                + pendingCredits
                + BankKeys.decodeAmount(delta)
            < 0;
      }

      @Override
      public Bytes commitDelta(Bytes delta, Bytes serialPosition) {
        lastPosition = Bytes.max(lastPosition, serialPosition);
        return lastPosition.equals(serialPosition) ? delta : delta.successor();
      }

      @Override
      public boolean admitsDelta(Bytes value, Bytes delta) {
        return BankKeys.Account.decode(value).balance()
                + pendingDebits
                + BankKeys.decodeAmount(delta)
            >= 0;
      }

      @Override
      public boolean holdsAfterAnySubset(
          Bytes storedValue, List<Bytes> unstoredDeltas, Bytes delta) {
        long unstoredDebits =
            unstoredDeltas.stream()
                .mapToLong(unstored -> Math.min(0, BankKeys.decodeAmount(unstored)))
                .sum();
        return admitsDelta(
            storedValue, BankKeys.encodeAmount(BankKeys.decodeAmount(delta) + unstoredDebits));
      }

      @Override
      public void addDelta(Bytes delta) {
        pendingCredits += Math.max(0, BankKeys.decodeAmount(delta));
        pendingDebits += Math.min(0, BankKeys.decodeAmount(delta));
      }

      @Override
      public void removeDelta(Bytes delta) {
        pendingCredits -= Math.max(0, BankKeys.decodeAmount(delta));
        pendingDebits -= Math.min(0, BankKeys.decodeAmount(delta));
      }
    };
  }
}
