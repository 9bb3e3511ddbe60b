package dev.muro.allocator;

import dev.muro.common.Bytes;
import dev.muro.txn.api.Escrow;
import dev.muro.txn.api.ValueTransformer;
import org.jspecify.annotations.Nullable;

/** For simulations whose transactions send no operations. */
final class DecliningTransformer implements ValueTransformer, Escrow {
  @Override
  public @Nullable Bytes transformValue(Bytes value, Bytes operation) {
    return null;
  }

  @Override
  public Bytes applyDelta(Bytes value, Bytes delta) {
    throw new UnsupportedOperationException("no delta is admitted");
  }

  @Override
  public Bytes stripConditions(Bytes delta) {
    return delta;
  }

  @Override
  public Escrow createEscrow() {
    return this;
  }

  @Override
  public boolean admitsDelta(Bytes value, Bytes delta) {
    return false;
  }

  @Override
  public void addDelta(Bytes delta) {}

  @Override
  public void removeDelta(Bytes delta) {}
}
