package dev.muro.planner.shipping;

import dev.muro.txn.api.KvSnapshot;

/** The base of decorators that intercept only the reads of an adaptive snapshot. */
abstract class ForwardingSnapshot implements KvSnapshot {
  final KvSnapshot delegate;

  ForwardingSnapshot(KvSnapshot delegate) {
    this.delegate = delegate;
  }

  @Override
  public final long getTimestamp() {
    return delegate.getTimestamp();
  }

  @Override
  public final boolean servesTails() {
    return delegate.servesTails();
  }

  @Override
  public final boolean isStale() {
    return delegate.isStale();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
