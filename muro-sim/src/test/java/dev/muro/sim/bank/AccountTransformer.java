package dev.muro.sim.bank;

import dev.muro.common.Bytes;
import dev.muro.txn.api.Escrow;
import dev.muro.txn.api.ValueTransformer;
import org.jspecify.annotations.Nullable;

/** Adds encoded amounts to accounts, whose balances may not fall below zero. */
public final class AccountTransformer implements ValueTransformer {
  @Override
  public @Nullable Bytes transformValue(Bytes value, Bytes operation) {
    return createEscrow().admitsDelta(value, operation) ? applyDelta(value, operation) : null;
  }

  @Override
  public Bytes applyDelta(Bytes value, Bytes delta) {
    return BankKeys.Account.decode(value).addAmount(BankKeys.decodeAmount(delta)).encode();
  }

  @Override
  public Bytes stripConditions(Bytes delta) {
    return delta;
  }

  @Override
  public Escrow createEscrow() {
    return new Escrow() {
      private long pendingDebits;

      @Override
      public boolean admitsDelta(Bytes value, Bytes delta) {
        return BankKeys.Account.decode(value).balance()
                + pendingDebits
                + BankKeys.decodeAmount(delta)
            >= 0;
      }

      @Override
      public void addDelta(Bytes delta) {
        pendingDebits += Math.min(0, BankKeys.decodeAmount(delta));
      }

      @Override
      public void removeDelta(Bytes delta) {
        pendingDebits -= Math.min(0, BankKeys.decodeAmount(delta));
      }
    };
  }
}
