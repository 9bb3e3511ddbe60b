package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.HeapGuard;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.pgwire.engine.AdvisoryLockHolder;
import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.engine.ReplicationSession;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.pgwire.engine.StatementResult;
import dev.muro.pgwire.protocol.SessionMemory;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Statement;
import dev.muro.types.RoutineLiterals;
import dev.muro.types.SearchPath;
import dev.muro.types.SequenceValues;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's prepared statements, portals and sequence values. Removing a portal closes its
 * cursor.
 */
final class SessionObjects {
  private static final int MAX_STATEMENT_COUNT = 10_000;
  private static final int MAX_PORTAL_COUNT = 1000;

  // Drivers keep this many by themselves, so a full heap does not single out their sessions.
  private static final int MAX_EXEMPT_STATEMENT_COUNT = 512;
  private static final int MAX_EXEMPT_PORTAL_COUNT = 4;

  private static final long PLAN_HEAP_BYTES = 8 * 1024;

  /** The operators of a suspended query, with the batches of narrow rows that no account has. */
  private static final long EXECUTION_HEAP_BYTES = 256 * 1024;

  private final CursorLocks cursorLocks = new CursorLocks();
  private final NameTable<ClientStatement> statements =
      new NameTable<>(
          "prepared statement",
          MAX_STATEMENT_COUNT,
          SqlState.INVALID_SQL_STATEMENT_NAME,
          SqlState.DUPLICATE_PSTATEMENT);
  private final NameTable<Portal> portals =
      new NameTable<>(
          "portal", MAX_PORTAL_COUNT, SqlState.INVALID_CURSOR_NAME, SqlState.DUPLICATE_CURSOR);

  private final RoutineLiterals routineLiterals = new RoutineLiterals();
  private SequenceValues sequenceValues = new SequenceValues();

  /** Whether a {@link Version} has {@link #sequenceValues}, so that a change must copy them. */
  private boolean areSequenceValuesShared;

  private long boundPortalCount;

  /** Stands for this session in shared statements, which must not keep it reachable. */
  private final Object payerId = new Object();

  /** The sum of {@link #chargeSmallStatement} over the statements. */
  private long smallStatementBytes;

  private final HeldCursors heldCursors = new HeldCursors();
  private final SessionLocks locks;
  private final SessionMemory memory;
  private final TemporarySchema temporarySchema;

  /** The only statement whose text may be in a file. */
  private @Nullable ParsedStatement spilledStatement;

  /** A state of the objects, which {@link #restoreVersion} accepts until {@link #clearUndoLogs}. */
  record Version(
      int statementChangeCount,
      int portalChangeCount,
      SequenceValues sequenceValues,
      Map<String, HeldCursors.Position> cursorPositions,
      SessionLocks.Version locks,
      boolean hasDiscardedSchema) {}

  private final Supplier<ReplicationSession> slotsFactory;
  private @Nullable ReplicationSession slots;

  SessionObjects(
      Engine engine,
      SessionMemory memory,
      Supplier<AdvisoryLockHolder> holderFactory,
      Supplier<ReplicationSession> slotsFactory) {
    this.slotsFactory = slotsFactory;
    this.memory = memory;
    temporarySchema = new TemporarySchema(engine);
    locks = new SessionLocks(holderFactory);
  }

  SearchPath getSearchPath(SessionState state) {
    return state.settings().getSearchPath().withTemporarySchema(temporarySchema.findName());
  }

  ReplicationSession getSlots() {
    if (slots == null) {
      slots = slotsFactory.get();
    }
    return slots;
  }

  TemporarySchema getTemporarySchema() {
    return temporarySchema;
  }

  CursorLocks getCursorLocks() {
    return cursorLocks;
  }

  SessionLocks getLocks() {
    return locks;
  }

  /** Returns the statement that {@code execute} names, or fails with 26000 or 0A000. */
  ClientStatement getExecutedStatement(Statement.Execute execute) {
    ClientStatement statement = statements.get(execute.name());
    if (!(statement.getSyntax() instanceof Statement.Select
        || TransactionLookahead.isRowChange(statement.getSyntax()))) {
      throw SqlErrors.createUnsupported("EXECUTE of a utility statement");
    }
    return statement;
  }

  /** Returns values that the caller may change. */
  RoutineLiterals getRoutineLiterals() {
    return routineLiterals;
  }

  SequenceValues getSequenceValues() {
    if (areSequenceValuesShared) {
      sequenceValues = sequenceValues.createCopy();
      areSequenceValuesShared = false;
    }
    return sequenceValues;
  }

  /** Returns a number that is higher than that of every existing portal. */
  long allocatePortalNumber() {
    return ++boundPortalCount;
  }

  NameTable<ClientStatement> getStatements() {
    return statements;
  }

  /** Fails with 53200 unless the session may keep a statement {@code name} with {@code sql}. */
  void checkRoomForStatement(String name, String sql) {
    // A large statement keeps only its text once it has run.
    memory.checkRetention(name.length() + (long) sql.length());
    // The session keeps the tree and its plan after the shared cache has evicted them.
    long heapBytes = estimateStatementBytes(name, sql);
    if (statements.getSize() > MAX_EXEMPT_STATEMENT_COUNT) {
      HeapGuard.PROCESS.checkRoomToRetain(heapBytes);
    } else {
      HeapGuard.PROCESS.checkRoomFor(heapBytes);
    }
  }

  /** Adds {@code statement}, or fails with 53200. */
  void addStatement(String name, ClientStatement statement) {
    long heapBytes = chargeSmallStatement(name, statement);
    if (heapBytes > 0) {
      memory.reserveSmallStatements(smallStatementBytes + heapBytes);
    }
    statements.add(name, statement);
    smallStatementBytes += heapBytes;
  }

  void releaseRemovedStatements() {
    if (statements.pollRemoval() && smallStatementBytes > 0) {
      LongAdder sizeBytes = new LongAdder();
      statements.visitEntries((name, entry) -> sizeBytes.add(chargeSmallStatement(name, entry)));
      smallStatementBytes = sizeBytes.sum();
      memory.shrinkSmallStatements(smallStatementBytes);
    }
  }

  /** Returns the heap of a statement that sessions can share, or 0 if another one counts it. */
  private long chargeSmallStatement(String name, ClientStatement statement) {
    ParsedStatement parsed = statement.getParsed();
    return name.isEmpty() || parsed == null || parsed.isLarge() || !parsed.tryChargeTo(payerId)
        ? 0
        : PLAN_HEAP_BYTES + parsed.estimateHeapBytes();
  }

  private static long estimateStatementBytes(String name, String sql) {
    return PLAN_HEAP_BYTES + name.length() + SessionMemory.estimateStatementBytes(sql);
  }

  private void checkRoomForPortal(String name, Portal portal) {
    int portalCount = portals.getSize() + heldCursors.getCount();
    if (portalCount == 0) {
      return;
    }
    String sql = portal.getStatement().getText();
    long parameterBytes = portal.estimateParameterBytes();
    memory.checkRetention(name.length() + parameterBytes + sql.length());
    if (portalCount > MAX_EXEMPT_PORTAL_COUNT) {
      HeapGuard.PROCESS.checkRoomToRetain(
          EXECUTION_HEAP_BYTES + parameterBytes + estimateStatementBytes(name, sql));
    }
  }

  /** Compacts the statements. Returns their estimated heap, with that of the portals. */
  long compactStatements() {
    LongAdder sizeBytes = new LongAdder();
    statements.visitEntries(
        (name, statement) -> sizeBytes.add(countLargeName(name) + statement.compact(memory)));
    Set<ParsedStatement> largeStatements = new HashSet<>();
    BiConsumer<String, Portal> counter =
        (name, portal) -> {
          portal.discardUsedParameters();
          sizeBytes.add(countLargeName(name) + portal.estimateParameterBytes());
          // A portal keeps its statement after that has lost its name.
          ParsedStatement parsed = portal.getStatement().getParsed();
          if (!name.isEmpty() && parsed != null && parsed.isLarge()) {
            largeStatements.add(parsed);
          }
        };
    portals.visitEntries(counter);
    heldCursors.visitPortals(counter);
    if (!largeStatements.isEmpty()) {
      statements.visitEntries((_, statement) -> largeStatements.remove(statement.getParsed()));
      largeStatements.forEach(parsed -> sizeBytes.add(parsed.estimateHeapBytes()));
    }
    return sizeBytes.sum();
  }

  private static long countLargeName(String name) {
    return name.length() > LedgerAccount.FREE_BYTES ? name.length() : 0;
  }

  /**
   * Moves a large unnamed statement out of the heap, since drivers leave it prepared. No
   * transaction may be open: it could restore a replaced statement, and would hold its locks during
   * the write.
   */
  void spillUnnamedStatement() {
    ClientStatement unnamed = statements.find("");
    ParsedStatement parsed = unnamed == null ? null : unnamed.getParsed();
    if (spilledStatement != null && !spilledStatement.equals(parsed)) {
      deleteSpilledText();
    }
    if (unnamed != null && parsed != null && parsed.isLarge() && portals.getSize() == 0) {
      unnamed.compact(memory);
      parsed.spillText();
      spilledStatement = parsed;
    }
  }

  /** Releases what outlasts a transaction, at the end of the session. */
  void close() {
    temporarySchema.close();
    Optional.ofNullable(slots).ifPresent(ReplicationSession::close);
    locks.releaseAllLocks();
    heldCursors.closeUncommitted();
    closeAllCursors();
    heldCursors.deleteClosedCursors();
    deleteSpilledText();
  }

  private void deleteSpilledText() {
    if (spilledStatement != null) {
      spilledStatement.deleteSpilledText();
      spilledStatement = null;
    }
  }

  Portal getPortal(String name) {
    Portal held = heldCursors.findPortal(name);
    return held == null ? portals.get(name) : held;
  }

  /**
   * Returns the columns of the EXECUTE or FETCH {@code syntax}, or empty if it has no rows or
   * target.
   */
  Optional<List<ResultColumn>> describeTarget(@Nullable Statement syntax) {
    return switch (syntax) {
      case Statement.Execute execute ->
          Optional.ofNullable(statements.find(execute.name()))
              .flatMap(ClientStatement::getQueryColumns);
      case Statement.Fetch fetch when fetch.returnsRows() ->
          Optional.ofNullable(heldCursors.findPortal(fetch.cursorName()))
              .or(() -> Optional.ofNullable(portals.find(fetch.cursorName())))
              .flatMap(portal -> portal.getStatement().getQueryColumns());
      case null, default -> Optional.empty();
    };
  }

  /** Closes the portal or held cursor {@code name}, if there is one. */
  void closeCursor(String name) {
    removePortal(name);
    heldCursors.closeCursors(name::equals);
  }

  void closeAllCursors() {
    removeAllPortals();
    heldCursors.closeCursors(_ -> true);
  }

  /** Stores the rows of the WITH HOLD cursors, and closes the other portals. */
  void prepareCommit() {
    portals.visitEntries(heldCursors::addIfHoldable);
    removeAllPortals();
  }

  void recordCommit() {
    heldCursors.recordCommit();
    temporarySchema.commitDiscard();
  }

  void endTransaction() {
    temporarySchema.undoDiscard();
    heldCursors.closeUncommitted();
    cursorLocks.endTransaction();
    locks.releaseTransactionLocks(0);
  }

  void addPortal(String name, Portal portal) {
    if (name.isEmpty()) {
      removePortal(name);
    } else if (heldCursors.findPortal(name) != null) {
      throw new MuroException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    } else {
      checkRoomForPortal(name, portal);
    }
    portals.add(name, portal);
  }

  void removePortal(String name) {
    Portal portal = portals.find(name);
    if (portal != null) {
      portals.remove(name);
      portal.replaceResult(null);
    }
  }

  int getPortalCount() {
    return portals.getSize();
  }

  List<Portal> listPortals() {
    return portals.listEntries();
  }

  /** Removes the portals and the transaction-level advisory locks that follow {@code savepoint}. */
  void rollbackTo(Savepoint savepoint) {
    locks.releaseTransactionLocks(savepoint.advisoryLockCount);
    portals.listNames().stream()
        .filter(name -> portals.get(name).getNumber() > savepoint.portalNumber)
        .forEach(this::removePortal);
  }

  void removeAllPortals() {
    portals.visitEntries((_, portal) -> portal.replaceResult(null));
    portals.clear();
  }

  Version saveVersion() {
    areSequenceValuesShared = true;
    return new Version(
        statements.getChangeCount(),
        portals.getChangeCount(),
        sequenceValues,
        heldCursors.savePositions(),
        locks.saveVersion(),
        temporarySchema.isDiscardPending());
  }

  /** Restores the objects of {@code version}. Its portals lose their cursors. */
  void restoreVersion(Version version) {
    removeAllPortals();
    statements.undoChanges(version.statementChangeCount());
    portals.undoChanges(version.portalChangeCount());
    heldCursors.restorePositions(version.cursorPositions());
    locks.restoreVersion(version.locks());
    if (!version.hasDiscardedSchema()) {
      temporarySchema.undoDiscard();
    }
    sequenceValues = version.sequenceValues();
    areSequenceValuesShared = true;
  }

  /**
   * Runs {@code restorer}, which restores a version for steps that are not repeated. The portals
   * that those steps closed, or ran with {@code outputNumber}, fail. The others keep their
   * position.
   */
  void discardOutput(long outputNumber, Runnable restorer) {
    Map<Portal, Optional<StatementResult>> keptResults = new HashMap<>();
    for (Portal portal : listPortals()) {
      if (portal.getOutputNumber() != outputNumber) {
        keptResults.put(portal, Optional.ofNullable(portal.detachResult()));
      }
    }
    restorer.run();
    for (Portal portal : listPortals()) {
      portal.replaceResult(
          keptResults.getOrDefault(portal, Optional.of(FailedResult.REPORTED)).orElse(null));
      keptResults.remove(portal);
    }
    keptResults.values().forEach(result -> result.ifPresent(StatementResult::close));
  }

  void clearUndoLogs() {
    statements.clearUndoLog();
    portals.clearUndoLog();
    heldCursors.deleteClosedCursors();
    locks.endReplayScope();
  }
}
