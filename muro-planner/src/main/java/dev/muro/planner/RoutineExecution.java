package dev.muro.planner;

import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.common.MuroException;
import dev.muro.exec.ResultCursor;
import dev.muro.exec.RowModifier;
import dev.muro.exec.operator.MemoryAccount;
import dev.muro.exec.routine.EmbeddedStatement;
import dev.muro.exec.routine.RoutineHost;
import dev.muro.sql.SqlErrors;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RoutineAccess;
import dev.muro.types.SessionAccess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the routines that one execution of a statement calls. Their statements use its snapshot or
 * transaction and defer checks if it does, so a call that is a transaction of its own commits in
 * one round.
 */
final class RoutineExecution implements RoutineAccess, RoutineHost {
  private static final int MAX_CALL_DEPTH = 64;

  private final QueryEngine engine;
  private final StatementPlan caller;
  private final KvReader source;
  private final boolean deferChecks;
  private final MemoryAccount memory;
  private final Runnable cancellationCheck;
  private final RoutineCache cache;

  /** The execution whose routine contains the calling statement. */
  private final @Nullable RoutineExecution parent;

  /**
   * The modifications that the routines have run, whose tables the calling statement can no longer
   * read.
   */
  private final Set<RowModifier> writes = new HashSet<>();

  private final EvaluationContext evaluation;
  private int callDepth;

  RoutineExecution(
      QueryEngine engine,
      StatementPlan caller,
      KvReader source,
      boolean deferChecks,
      MemoryAccount memory,
      Runnable cancellationCheck,
      EvaluationContext callerEvaluation) {
    this.engine = engine;
    this.caller = caller;
    this.source = source;
    this.deferChecks = deferChecks;
    this.memory = memory;
    this.cancellationCheck = cancellationCheck;
    this.cache = engine.getRoutineCache(caller.getCatalog());
    this.parent = callerEvaluation.findAttachment(RoutineExecution.class);
    this.callDepth = parent == null ? 0 : parent.callDepth;
    this.evaluation =
        (parent == null
                ? engine
                    .attachSequences(callerEvaluation, caller.getCatalog())
                    .attach(
                        new PostgresCatalog(caller.getCatalog(), callerEvaluation.getSettings()))
                : callerEvaluation)
            .attach(this);
  }

  /** Returns the context of the calling statement, in which it can call functions. */
  EvaluationContext getEvaluation() {
    return evaluation;
  }

  /**
   * Fails if the calling statement would see a write of its own functions in {@code table}, which
   * PostgreSQL hides from it.
   */
  void checkReadable(TableDescriptor table) {
    for (RowModifier write : writes) {
      if (write.mayChangeTable(table, caller.getCatalog())) {
        throw SqlErrors.createUnsupported(
            "reading table "
                + table.name()
                + " after a function of the same statement has changed it");
      }
    }
  }

  @Override
  public @Nullable Object callRoutine(String routineKey, @Nullable Object[] arguments) {
    try {
      if (++callDepth > MAX_CALL_DEPTH) {
        throw SqlErrors.createTooComplex(
            "calls are nested more than " + MAX_CALL_DEPTH + " levels deep");
      }
      return cache.getRoutine(routineKey, caller.getEffects().systemViews()).call(arguments, this);
    } catch (StackOverflowError _) {
      // The limits on calls and on the nesting within each of them multiply.
      throw SqlErrors.createTooComplex("stack depth limit exceeded");
    } finally {
      callDepth--;
    }
  }

  @Override
  public EvaluationContext createEvaluation(@Nullable Object[] values) {
    SessionAccess session = evaluation.findAttachment(SessionAccess.class);
    return (session == null ? evaluation : session.refreshSettings(evaluation))
        .withParameters(values)
        .withCancellation(cancellationCheck::run);
  }

  @Override
  public Result runStatement(
      EmbeddedStatement statement, @Nullable Object[] values, int maxRowCount) {
    EvaluationContext arguments = createEvaluation(values);
    StatementPlan plan = cache.getPlan(statement, engine, arguments);
    plan.listModifiers().forEach(this::recordWrite);
    try (ResultCursor cursor =
        source instanceof KvTransaction transaction
            ? engine.executeInTransaction(
                plan, transaction, deferChecks, arguments, cancellationCheck)
            : engine.executeOnSnapshot(plan, (KvSnapshot) source, arguments, cancellationCheck)) {
      List<@Nullable Object[]> rows = new ArrayList<>();
      long heapBytes = 0;
      for (var row = cursor.nextRow();
          row != null;
          row = rows.size() < maxRowCount ? cursor.nextRow() : null) {
        rows.add(row);
        heapBytes += MemoryAccount.estimateRowBytes(row);
        memory.allocate(MemoryAccount.estimateRowBytes(row));
      }
      memory.free(heapBytes);
      return new Result(rows, Math.max(rows.size(), cursor.getAffectedRowCount()));
    }
  }

  @Override
  public @Nullable MuroException runAtomically(Runnable body, Predicate<MuroException> isHandled) {
    if (deferChecks) {
      // An earlier, deferred check may be the first to fail. Any error replays the transaction
      // without deferring.
      body.run();
      return null;
    }
    KvSavepoint savepoint =
        source instanceof KvTransaction transaction ? transaction.createSavepoint() : null;
    try {
      body.run();
      return null;
    } catch (MuroException error) {
      if (!isHandled.test(error)) {
        throw error;
      }
      if (savepoint != null) {
        savepoint.undoWrites();
      }
      return error;
    } finally {
      if (savepoint != null) {
        savepoint.release();
      }
    }
  }

  @Override
  public void checkCancellation() {
    cancellationCheck.run();
  }

  @Override
  public MemoryAccount getMemory() {
    return memory;
  }

  private void recordWrite(RowModifier modifier) {
    for (RoutineExecution execution = this; execution != null; execution = execution.parent) {
      execution.writes.add(modifier);
    }
  }
}
