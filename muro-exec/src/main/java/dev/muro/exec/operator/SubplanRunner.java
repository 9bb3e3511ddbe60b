package dev.muro.exec.operator;

import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.TaskResource;
import dev.muro.types.EvaluationContext;
import org.jspecify.annotations.Nullable;

/** Runs a subplan many times, and releases the memory and the files of each run before the next. */
final class SubplanRunner implements TaskResource {
  private final TaskContext context;
  private final OperatorFactory subplan;
  private @Nullable MemoryAccount memory;

  SubplanRunner(TaskContext context, OperatorFactory subplan) {
    this.context = context;
    this.subplan = subplan;
  }

  /** Ends the previous run and starts one with the parameters of {@code evaluation}. */
  Operator startRun(EvaluationContext evaluation) {
    context.checkpoint();
    close();
    MemoryAccount account = context.memory().createChild();
    memory = account;
    context.memory().addResource(this);
    return subplan.createOperator(
        new TaskContext(
            evaluation,
            context.tableReader(),
            context.systemViews(),
            account,
            context.host(),
            context.counters()));
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.close();
      memory = null;
      context.memory().removeResource(this);
    }
  }
}
