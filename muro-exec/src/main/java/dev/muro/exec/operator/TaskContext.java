package dev.muro.exec.operator;

import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.plan.TableRead;
import dev.muro.table.read.TableReader;
import dev.muro.types.EvaluationContext;
import dev.muro.types.LockWaitPolicy;
import org.jspecify.annotations.Nullable;

/**
 * What the operators of one task share.
 *
 * @param counters null if nothing is counted
 */
public record TaskContext(
    EvaluationContext evaluation,
    TableReader tableReader,
    SystemViewSource systemViews,
    MemoryAccount memory,
    TaskHost host,
    @Nullable PlanCounters counters) {
  /** Makes long functions of {@code evaluation} end when {@code host} is cancelled. */
  public TaskContext {
    evaluation = evaluation.withCancellation(host);
  }

  /** Returns this context with the parameters of {@code newEvaluation}. */
  public TaskContext withEvaluation(EvaluationContext newEvaluation) {
    return new TaskContext(newEvaluation, tableReader, systemViews, memory, host, counters);
  }

  /** Returns this context with the reader that {@code read} needs. */
  TaskContext selectReader(TableRead read) {
    return read.waitPolicy() == LockWaitPolicy.WAIT
        ? this
        : new TaskContext(
            evaluation,
            evaluation.getAttachment(ExplicitLocks.class).createReader(read.waitPolicy()),
            systemViews,
            memory,
            host,
            counters);
  }

  /** Returns this context for a plan other than the counted one. */
  public TaskContext withoutCounters() {
    return new TaskContext(evaluation, tableReader, systemViews, memory, host, null);
  }

  /** Called once per batch by every operator that produces rows without reading an input. */
  public void checkpoint() {
    host.checkCancellation();
    host.yieldCpu();
  }
}
