package dev.muro.txn.routing;

import java.util.ArrayDeque;

/**
 * Spaces the chunks of the large transactions of a node's leaders. They arrive by dozens, and each
 * takes the node loop for about a millisecond. Confined to the loop.
 */
public final class ChunkQueue {
  private final NodeServices node;
  private final LoadThrottle throttle = new LoadThrottle(/* maxDebtNanos= */ 0);
  private final ArrayDeque<Runnable> chunks = new ArrayDeque<>();
  private boolean isScheduled;

  ChunkQueue(NodeServices node) {
    this.node = node;
  }

  /** Runs {@code chunk} after the earlier ones and their gaps, which may be at once. */
  public void runChunk(Runnable chunk) {
    chunks.add(chunk);
    if (!isScheduled) {
      runDueChunks();
    }
  }

  private void runDueChunks() {
    // A chunk may add another.
    isScheduled = true;
    while (!chunks.isEmpty() && throttle.mayStart(node.getMonotonicNanos())) {
      long startNanos = node.getMonotonicNanos();
      chunks.removeFirst().run();
      long endNanos = node.getMonotonicNanos();
      throttle.recordCommit(startNanos, endNanos);
    }
    isScheduled = !chunks.isEmpty();
    if (isScheduled) {
      node.schedule(throttle.getDelayNanos(node.getMonotonicNanos()), this::runDueChunks);
    }
  }
}
