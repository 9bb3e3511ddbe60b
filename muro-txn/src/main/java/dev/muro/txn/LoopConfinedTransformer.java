package dev.muro.txn;

import dev.muro.common.Bytes;
import dev.muro.common.EventLoop;
import dev.muro.common.Invariants;
import dev.muro.txn.api.Escrow;
import dev.muro.txn.api.ValueTransformer;
import org.jspecify.annotations.Nullable;

/** Fails a call that would use the state of {@code delegate} outside {@code loop}. */
record LoopConfinedTransformer(ValueTransformer delegate, EventLoop loop)
    implements ValueTransformer {
  @Override
  public @Nullable Bytes transformValue(Bytes value, Bytes operation) {
    return getCheckedDelegate().transformValue(value, operation);
  }

  @Override
  public Bytes applyDelta(Bytes value, Bytes delta) {
    return getCheckedDelegate().applyDelta(value, delta);
  }

  @Override
  public Bytes stripConditions(Bytes delta) {
    return getCheckedDelegate().stripConditions(delta);
  }

  @Override
  public Escrow createEscrow() {
    return getCheckedDelegate().createEscrow();
  }

  @Override
  public Bytes addGuard(Bytes operation, Bytes guard) {
    return delegate.addGuard(operation, guard);
  }

  @Override
  public boolean mayMatch(Bytes value, Bytes filter) {
    return getCheckedDelegate().mayMatch(value, filter);
  }

  @Override
  public long findChangedFields(Bytes oldValue, Bytes newValue) {
    return getCheckedDelegate().findChangedFields(oldValue, newValue);
  }

  @Override
  public long findDeltaFields(Bytes delta) {
    return getCheckedDelegate().findDeltaFields(delta);
  }

  private ValueTransformer getCheckedDelegate() {
    Invariants.check(loop.isInLoop(), "the value transformer was called outside the node loop");
    return delegate;
  }
}
