package dev.muro.txn.server.commit;

import dev.muro.common.resource.Timing;
import dev.muro.txn.routing.NodeServices;

/** Records how long one lock request waited, if it waited at all. */
final class LockWaitTimer {
  private final NodeServices node;
  private boolean running;
  private long startNanos;

  LockWaitTimer(NodeServices node) {
    this.node = node;
  }

  void start() {
    running = true;
    startNanos = node.getMonotonicNanos();
  }

  /** Returns a task that ends the wait and then runs {@code action}. */
  Runnable stopBefore(Runnable action) {
    return () -> {
      if (running) {
        running = false;
        node.getControls()
            .metrics()
            .recordDuration(Timing.LOCK_WAIT, node.getMonotonicNanos() - startNanos);
      }
      action.run();
    };
  }
}
