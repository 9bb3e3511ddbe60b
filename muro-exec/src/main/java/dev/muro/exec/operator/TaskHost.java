package dev.muro.exec.operator;

import dev.muro.common.Span;
import dev.muro.exec.block.BlockSource;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.Cancellation;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** What the operators of a task need from the thread and the stage that run them. */
@FunctionalInterface
public interface TaskHost extends Cancellation {

  /** Lets another task compute if this one has had its share. */
  default void yieldCpu() {}

  /** Lets the waiting tasks compute first, for a bounded time. Does not wait on an idle node. */
  default void deferCpu() {}

  /**
   * Returns the suffix ranges that the task scans, in ascending order. Asking for one more takes it
   * from the work that other nodes could take over, so a scan asks only when it needs it.
   */
  default Iterator<Span> iterateSuffixRanges() {
    throw new IllegalStateException("a range scan needs a distributed task");
  }

  /** Returns the node's column blocks at the query's timestamp, or null if there are none. */
  default @Nullable BlockSource getBlockSource() {
    return null;
  }

  /** Returns the task's rows of the exchange with the identifier {@code nodeId}. */
  default Operator openExchange(int nodeId) {
    throw new IllegalStateException("exchange " + nodeId + " needs a distributed task");
  }

  /** Returns {@code input}, and collects its keys for the filter of {@code node}. */
  default Operator collectKeys(PlanNode.KeyFilterBuild node, Operator input) {
    return input;
  }

  /** Returns the rows of {@code input}, possibly without those that the filter rejects. */
  default Operator filterKeys(PlanNode.KeyFilterProbe node, Operator input) {
    return input;
  }
}
