package dev.muro.sql.plan;

import dev.muro.catalog.postgres.BaseTable;
import dev.muro.common.Span;
import java.util.List;
import java.util.Set;

/**
 * What the functions, triggers and referential actions of a statement need beyond their arguments.
 * An AFTER trigger cannot disturb its statement, and so counts neither for {@code hasSideEffects}
 * nor for {@code writesRows}.
 *
 * @param needsGateway whether one uses the session, a sequence or a routine
 * @param callsRoutines whether one is a routine
 * @param hasSideEffects whether one, or a routine that it names, is a volatile routine or uses a
 *     sequence or the session
 * @param readsCatalog whether one uses a definition whose change need not fence a key that the
 *     statement reads
 * @param catalogTables the tables of the system catalog that they or the statement may read
 * @param writesRows whether a routine may write or lock rows
 * @param sharesLocks whether the statement or a routine may have FOR SHARE
 * @param sharesOnlyKeys whether the statement has FOR KEY SHARE, and no FOR SHARE
 * @param hasLockingClause whether the statement itself has FOR UPDATE or FOR SHARE
 * @param keyLockedTableIds the tables that it reads with FOR UPDATE, not FOR NO KEY UPDATE
 * @param acquiresAdvisoryLock whether the statement or a routine may acquire one
 * @param readsAfterLock whether a volatile routine may then read, which a snapshot cannot serve
 * @param readSpans the keys that routines may read
 * @param stableReadSpans those that routines read from the snapshot of the statement
 * @param systemViews the views that the statements of routines are bound with
 */
public record FunctionEffects(
    boolean needsGateway,
    boolean callsRoutines,
    boolean readsCatalog,
    Set<BaseTable> catalogTables,
    boolean hasSideEffects,
    boolean writesRows,
    boolean sharesLocks,
    boolean sharesOnlyKeys,
    boolean hasLockingClause,
    Set<Integer> keyLockedTableIds,
    boolean acquiresAdvisoryLock,
    boolean readsAfterLock,
    List<Span> readSpans,
    List<Span> stableReadSpans,
    List<SystemView> systemViews) {
  public static final FunctionEffects NONE =
      new FunctionEffects(
          false, false, false, Set.of(), false, false, false, false, false, Set.of(), false, false,
          List.of(), List.of(), List.of());

  /** Returns whether a volatile routine may read the rows that the statement has written so far. */
  public boolean mayReadOwnWrites() {
    return hasSideEffects && !readSpans.isEmpty();
  }
}
