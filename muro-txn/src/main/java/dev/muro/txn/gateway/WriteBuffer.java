package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.StagingLimits;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's writes and deferred conditions. Confined to the transaction's thread, and to the
 * node loop while that thread awaits a result.
 */
final class WriteBuffer {
  /** Charged per key for its objects and framing, so that tiny writes are bounded too. */
  static final int KEY_OVERHEAD_BYTES = 16;

  /** Bounds the work that one commit does on a leader's loop. */
  private static final int MAX_TRANSFORMS = 64;

  /** The same for deltas that are not reserved, whose rows the leader limits in size. */
  private static final int MAX_DELTAS = 4096;

  /**
   * Up to this many, conditions are checked in the order of their calls. Further keys that must be
   * absent become writes of the kind {@code INSERT}, and more writes than this are packed.
   */
  private static final int MAX_SMALL_COUNT = 128;

  /** A write is also held in the commit's request and in its encoded message. */
  private static final int COPY_COUNT = 3;

  private static final long ENTRY_HEAP_BYTES = 128;

  /** A smaller buffer does not spill when memory is short, since a staged commit needs as much. */
  private static final int MIN_SPILL_BYTES = 64 << 10;

  /** The value of a write that its condition's operation will compute. Compared by identity. */
  private static final Bytes PLACEHOLDER = Bytes.wrap(new byte[0]);

  private final NavigableMap<Bytes, Write> writes = new TreeMap<>();
  private final Map<Bytes, Condition> conditions = new LinkedHashMap<>();

  /** The operations and deltas, by key. The new values of these keys are unknown. */
  private final NavigableMap<Bytes, Bytes> operations = new TreeMap<>();

  /** Written keys that are absent from the store, and need no check. */
  private final Set<Bytes> absentKeys = new HashSet<>();

  /** The keys of {@link #operations} whose delta changes nothing. */
  private final Set<Bytes> guardedKeys = new HashSet<>(0);

  private @Nullable Deferral deferral;

  /**
   * The keys that had an operation at a spill under a savepoint. They stay in memory: the result
   * takes the operation's place in the undo log, which the spill's journal has already passed.
   */
  private Set<Bytes> pinnedKeys = Set.of();

  private final SpillArea spillArea;
  private final UndoLog undoLog = new UndoLog(this::restoreWrite);

  /** One for each open statement snapshot. */
  private final List<HiddenWrites> snapshots = new ArrayList<>(0);

  private final Assumptions assumptions = new Assumptions();

  /** Whether a savepoint has undone an operation, whose reservation stays at its leader. */
  private boolean hasUndoneOperation;

  /** The undone deltas whose admission was reported to the caller, by key. */
  private final Map<Bytes, Bytes> undoneDeltas = new LinkedHashMap<>(0);

  private final LedgerAccount memory;
  private int readCount;
  private final ValueSizes valueSizes = new ValueSizes();

  private final BufferSizes sizes = new BufferSizes();

  /** Whether the commit may stage deltas, conditions and reads. */
  private final boolean mayStageChecks;

  /** The older writes, which {@link #writes} override. No key with an operation is among them. */
  private final TransactionSpill spill;

  WriteBuffer(SpillArea spillArea, boolean mayStageChecks) {
    this.mayStageChecks = mayStageChecks;
    this.spillArea = spillArea;
    spill = new TransactionSpill(spillArea, valueSizes);
    this.memory = spillArea.openAccount();
  }

  /**
   * Accounts for {@code count} more entries of the read set, or fails with 53200. Returns false if
   * memory is short, and spans should cover them.
   */
  boolean reserveReads(int count) {
    StagingLimits limits = spillArea.getLimits();
    int earlierCount = readCount;
    // Beyond this limit, one span covers many reads.
    readCount = Math.min(readCount + count, limits.getMaxStagedKeyCount());
    if (readCount > limits.keyLockCount() && memory.tryGrowTo(estimateHeapBytes())) {
      return true;
    }
    boolean isWithinEntry = readCount <= limits.keyLockCount();
    readCount = Math.min(readCount, Math.max(earlierCount, limits.keyLockCount()));
    memory.growTo(estimateHeapBytes());
    return isWithinEntry;
  }

  /** Releases the memory and the spill. Thread-safe. */
  void close() {
    memory.close();
    discardSpill();
  }

  private long estimateHeapBytes() {
    SpilledWrites spilled = spill.getWrites();
    return COPY_COUNT * (sizes.getPlainBytes() + sizes.getConditionBytes())
        + 2 * sizes.getDeltaBytes()
        + undoLog.getHeapBytes()
        + (spilled == null ? 0 : spilled.getHeapBytes())
        + ENTRY_HEAP_BYTES
            * (writes.size()
                + conditions.size()
                + readCount
                + (spill.isEmpty() ? 0 : assumptions.getRetainedCount()));
  }

  ValueSizes getValueSizes() {
    return valueSizes;
  }

  void addWrite(Bytes key, @Nullable Bytes value) {
    requireKnownValue(key);
    Write write = new Write(key, value);
    Write replaced = putWrite(write);
    SpilledWrites spilled = spill.getWrites();
    if (replaced == null
        ? spilled != null && spilled.hasInsert(key)
        : replaced.kind() == Write.Kind.INSERT) {
      writes.put(key, new Write(key, value, Write.Kind.INSERT));
    }
  }

  /** Writes {@code key} on the condition that it is absent. */
  void addInsert(Bytes key, Bytes value) {
    if (deferral != null && findPresence(key) == null) {
      deferral.insertedKeys().add(key);
    }
    if ((spill.isEmpty() && conditions.size() < MAX_SMALL_COUNT) || findPresence(key) != null) {
      addCondition(key, false);
      addWrite(key, value);
    } else {
      assumptions.addCondition(key, false);
      putWrite(new Write(key, value, Write.Kind.INSERT));
    }
  }

  /** Writes {@code key}, which is absent unless this transaction has written it. */
  void addAbsentWrite(Bytes key, Bytes value) {
    int previousCount = writes.size();
    addWrite(key, value);
    if (spill.isEmpty() && writes.size() > previousCount && previousCount < MAX_SMALL_COUNT) {
      absentKeys.add(key);
    }
  }

  /** Returns the write that {@code write} replaces. */
  private @Nullable Write putWrite(Write write) {
    sizes.checkRoom(write.getSizeBytes() + KEY_OVERHEAD_BYTES);
    if (!snapshots.isEmpty()
        && !needsOperation(writes.getOrDefault(write.key(), new Write(write.key(), null)))) {
      snapshots.forEach(snapshot -> snapshot.recordWrite(write.key(), this::findWrite));
    }
    Write replaced = writes.put(write.key(), write);
    // The result of an operation has the same effect as the operation, so no undo restores that.
    if (replaced == null || !needsOperation(replaced)) {
      undoLog.recordWrite(write.key(), replaced);
    }
    sizes.replaceWrite(replaced, write);
    if (replaced == null && spill.isEmpty()) {
      sizes.recordSupersession(write, valueSizes.estimateValueBytes(write.key()));
    }
    return replaced;
  }

  KvSavepoint createSavepoint() {
    return undoLog.createSavepoint();
  }

  /** Records that a leader may have reserved a delta after its caller had stopped waiting. */
  void recordAbandonedReservation() {
    hasUndoneOperation = true;
  }

  HiddenWrites openSnapshot(List<Span> spans) {
    snapshots.add(new HiddenWrites(spans, spillArea.openAccount()));
    return snapshots.getLast();
  }

  void closeSnapshot(HiddenWrites snapshot) {
    snapshots.remove(snapshot);
    snapshot.close();
  }

  Assumptions getAssumptions() {
    return assumptions;
  }

  List<Bytes> listOperationKeys() {
    return List.copyOf(operations.keySet());
  }

  /** Returns the keys of {@link #listOperationKeys} without those that have only a guard. */
  List<Bytes> listUpdatedOperationKeys() {
    return operations.isEmpty()
        ? List.of()
        : operations.keySet().stream().filter(key -> !guardedKeys.contains(key)).toList();
  }

  /** Returns whether a write or a condition has a key of {@code span}. */
  boolean hasKeyIn(Span span) {
    return !findOverlay(new ReadRequest.Scan(span, false, Integer.MAX_VALUE, Integer.MAX_VALUE))
            .writes()
            .isEmpty()
        || Stream.concat(conditions.keySet().stream(), undoneDeltas.keySet().stream())
            .anyMatch(span::contains);
  }

  boolean hasSavepoint() {
    return undoLog.hasSavepoint();
  }

  Map<Bytes, Bytes> getUndoneDeltas() {
    return undoneDeltas;
  }

  private void restoreWrite(Bytes key, Optional<Write> earlier) {
    Bytes operation = operations.remove(key);
    hasUndoneOperation |= operation != null;
    if (operation != null && deferral == null) {
      undoneDeltas.put(key, operation);
    }
    absentKeys.remove(key);
    sizes.replaceWrite(writes.remove(key), earlier.orElse(null));
    earlier.ifPresent(write -> writes.put(key, write));
  }

  /** Checks {@code key} against the buffer, or defers the check if the buffer doesn't decide it. */
  void addCondition(Bytes key, boolean present) {
    Boolean known = findPresence(key);
    if (known == null) {
      sizes.addCondition(key.length());
      conditions.put(key, new Condition(key, present, null));
      assumptions.addCondition(key, present);
    } else if (known != present) {
      throw new ConditionFailedException(key);
    }
  }

  /** Returns whether {@code key} is present if the commit succeeds, or null if that is open. */
  @Nullable Boolean findPresence(Bytes key) {
    Write write = findWrite(key);
    if (write != null) {
      return write.value() != null;
    }
    Condition condition = conditions.get(key);
    return condition == null ? null : condition.present();
  }

  boolean hasOperation(Bytes key) {
    return operations.containsKey(key);
  }

  boolean acceptsOperation(Bytes key) {
    return !hasUndoneOperation && findWrite(key) == null && operations.size() < MAX_TRANSFORMS;
  }

  /** A commit that is not staged limits the total size of its deltas' rows, and these are few. */
  boolean acceptsReservation(Bytes key) {
    return acceptsOperation(key)
        || (stagesDeltas() && findWrite(key) == null && tryMakeRoomForDeltas(1, key.length()));
  }

  private boolean stagesDeltas() {
    return mayStageChecks && spillArea.getLimits().exceedsEntry(sizes.getDeltaCount(), 0);
  }

  /** Returns the deltas that may have to fit into one log entry with further ones. */
  List<Write> listEntryDeltas() {
    return stagesDeltas()
        ? List.of()
        : operations.keySet().stream().map(writes::get).filter(Write::isDelta).toList();
  }

  /** Returns a bound on the count that {@link #tryMakeRoomForDeltas} accepts. */
  int countFreeDeltas() {
    int maxCount = mayStageChecks ? spillArea.getLimits().getMaxStagedKeyCount() / 2 : 0;
    return hasUndoneOperation || undoLog.hasSavepoint()
        ? 0
        : Math.max(MAX_DELTAS, maxCount) - operations.size();
  }

  boolean tryMakeRoomForDeltas(int count, long byteCount) {
    return count <= countFreeDeltas()
        && sizes.getDeltaBytes() + byteCount <= KvTransaction.MAX_WRITE_BYTES
        && memory.tryGrowTo(estimateHeapBytes() + 2 * byteCount + ENTRY_HEAP_BYTES * count);
  }

  boolean addDelta(Bytes key, Bytes delta) {
    if (hasUndoneOperation
        || findWrite(key) != null
        || (operations.size() >= MAX_DELTAS && !tryMakeRoomForDeltas(1, delta.length()))) {
      return false;
    }
    putDelta(new Write(key, delta, Write.Kind.DELTA));
    return true;
  }

  /** Adds {@code delta}, for which there is room, and whose key has no write. */
  void putDelta(Write delta) {
    putWrite(delta);
    operations.put(delta.key(), delta.getDelta());
  }

  boolean addGuard(Bytes key, Bytes guard) {
    return !undoLog.hasSavepoint()
        && acceptsOperation(key)
        && addDelta(key, guard)
        && guardedKeys.add(key);
  }

  /** Removes and returns the guard of {@code key}, if any operation can replace it. */
  @Nullable Bytes removeGuard(Bytes key) {
    if (undoLog.hasSavepoint()
        || hasUndoneOperation
        || operations.size() > MAX_TRANSFORMS
        || !guardedKeys.remove(key)) {
      return null;
    }
    sizes.replaceWrite(writes.remove(key), null);
    return operations.remove(key);
  }

  /** Returns the keys with an operation that any of {@code requests} would read. */
  List<Bytes> listTransformedKeys(List<ReadRequest> requests) {
    if (operations.isEmpty()) {
      return List.of();
    }
    return KeyRange.ofReads(requests).stream()
        .map(KeyRange::toSpan)
        .flatMap(span -> operations.subMap(span.start(), span.end()).keySet().stream())
        .distinct()
        .toList();
  }

  /** Replaces the operation on {@code key} with its result on the locked {@code value}. */
  void applyOperation(Bytes key, @Nullable Bytes value, ValueTransformer transformer) {
    Bytes operation = operations.get(key);
    if (operation == null) {
      return;
    }
    Bytes result = value == null ? null : transformer.transformValue(value, operation);
    if (result == null) {
      throw new ConditionFailedException(key);
    }
    operations.remove(key);
    conditions.remove(key);
    guardedKeys.remove(key);
    addWrite(key, result);
  }

  boolean addTransform(Bytes key, Bytes operation) {
    // An undo would remove the placeholder and keep its condition. A deferral has a savepoint too.
    if (!acceptsOperation(key) || undoLog.hasSavepoint()) {
      return false;
    }
    sizes.addCondition(key.length() + operation.length());
    addWrite(key, PLACEHOLDER);
    // An earlier condition without a write requires presence, which this one includes.
    conditions.put(key, new Condition(key, true, operation));
    operations.put(key, operation);
    return true;
  }

  @Nullable Write findWrite(Bytes key) {
    Write write = writes.get(key);
    SpilledWrites spilled = spill.getWrites();
    return write == null && spilled != null ? spilled.findWrite(key) : write;
  }

  ScanOverlay findOverlay(ReadRequest.Scan scan) {
    return ScanOverlay.find(scan, writes, spill.getWrites());
  }

  /** Returns whether the transaction has so many conditions that further checks should be reads. */
  boolean hasManyConditions() {
    return conditions.size() >= spillArea.getLimits().keyLockCount();
  }

  /** Returns whether the commit can take further conditions, possibly by staging them. */
  boolean hasRoomForCondition() {
    StagingLimits limits = spillArea.getLimits();
    return !hasManyConditions()
        || (mayStageChecks
            && conditions.size() < limits.getMaxStagedKeyCount()
            && sizes.getConditionBytes() < limits.getMaxStagedKeyBytes() / 2
            && memory.tryGrowTo(estimateHeapBytes()));
  }

  /**
   * Moves the writes to the store if there are too many, or memory is short. Returns whether it
   * did. Not for the node loop.
   */
  boolean spillIfFull() {
    // Once the transaction is large, a smaller buffer costs nothing and spares the garbage
    // collector.
    int bufferBytes = spillArea.getLimits().bufferBytes();
    long plainBytes = sizes.getPlainBytes();
    // Each spill copies the deltas, which stay.
    boolean isFull =
        spill.isEmpty()
            ? plainBytes + sizes.getDeltaBytes() > bufferBytes
            : plainBytes
                > Math.clamp(
                    sizes.getDeltaBytes(),
                    bufferBytes / (undoLog.hasSavepoint() ? 1 : 8),
                    bufferBytes);
    isFull =
        isFull
            || (plainBytes > MIN_SPILL_BYTES
                && !undoLog.hasSavepoint()
                && !memory.tryGrowTo(estimateHeapBytes()));
    if (isFull && deferral != null) {
      throw new ConditionFailedException(writes.firstKey());
    }
    if (isFull) {
      spillWrites();
    }
    memory.growTo(estimateHeapBytes());
    return isFull;
  }

  /**
   * Returns null for a small transaction. Otherwise spills all writes but those with an operation,
   * and waits for the memory to stage them.
   */
  @Nullable SpilledWrites finishSpilling(boolean hasStagedReads, Runnable cancellationCheck) {
    StagingLimits limits = spillArea.getLimits();
    boolean stagesChecks =
        hasStagedReads
            || (mayStageChecks && limits.exceedsEntry(sizes.getDeltaCount(), conditions.size()));
    if (stagesChecks
        || !spill.isEmpty()
        || sizes.exceedsEntry(writes.size(), limits.bufferBytes())) {
      undoLog.clear();
      spillWrites();
      memory.awaitGrowth(
          estimateHeapBytes()
              + COPY_COUNT * Math.min(spill.getSizeBytes(), StagingAttempt.MAX_PENDING_BYTES),
          cancellationCheck);
    }
    return stagesChecks ? spill.getOrCreateWrites() : spill.getWrites();
  }

  /** Thread-safe. */
  void discardSpill() {
    spill.discard();
  }

  private void spillWrites() {
    Set<Bytes> retainedKeys = new HashSet<>(operations.keySet());
    if (undoLog.hasSavepoint()) {
      retainedKeys.addAll(pinnedKeys);
    }
    pinnedKeys = retainedKeys;
    List<Write> moved =
        writes.values().stream().filter(write -> !retainedKeys.contains(write.key())).toList();
    if (moved.isEmpty()) {
      return;
    }
    moved.forEach(this::checkOperation);
    spill.reserveSpace(moved);
    undoLog.spillWrites(writes, retainedKeys, spill);
    List<Write> retained = retainedKeys.stream().map(writes::get).filter(Objects::nonNull).toList();
    writes.clear();
    absentKeys.clear();
    retained.forEach(write -> writes.put(write.key(), write));
    moved.forEach(write -> sizes.replaceWrite(write, null));
    memory.shrinkTo(estimateHeapBytes());
  }

  /** Returns false, with no effect, if later writes could not be undone cheaply. */
  boolean beginDeferral() {
    if (!spill.isEmpty()
        || undoLog.hasSavepoint()
        || hasUndoneOperation
        || hasManyConditions()
        || Math.max(sizes.getPlainBytes() + sizes.getDeltaBytes(), sizes.getSupersededBytes())
            > spillArea.getLimits().bufferBytes() / 2) {
      return false;
    }
    deferral =
        new Deferral(
            undoLog.createSavepoint(), new HashSet<>(conditions.keySet()), new TreeSet<>());
    return true;
  }

  /** Returns the deferral's inserts and conditions with all deltas, whose total size is limited. */
  CommitPart toDeferredPart() {
    return requireNonNull(deferral)
        .toCommitPart(conditions, operations.keySet().stream().map(writes::get).toList());
  }

  void endDeferral(boolean undoesWrites) {
    Deferral ended = requireNonNull(deferral);
    if (undoesWrites) {
      ended.savepoint().undoWrites();
      conditions.keySet().retainAll(ended.earlierConditionKeys());
    }
    deferral = null;
    ended.savepoint().release();
  }

  /** Returns a copy of all writes and conditions, without reads. */
  CommitPart toCommitPart() {
    writes.values().forEach(this::checkOperation);
    List<Condition> allConditions = new ArrayList<>(conditions.values());
    if (writes.size() > MAX_SMALL_COUNT && operations.isEmpty()) {
      return new CommitPart(PackedWrites.pack(writes.values()), allConditions, List.of());
    }
    List<Write> unpacked = new ArrayList<>(writes.size());
    for (Write write : writes.values()) {
      if (write.kind() == Write.Kind.INSERT) {
        allConditions.add(new Condition(write.key(), false, null));
        unpacked.add(new Write(write.key(), write.value()));
      } else if (write.value() != null && absentKeys.contains(write.key())) {
        unpacked.add(new Write(write.key(), write.value(), Write.Kind.INSERT));
      } else {
        unpacked.add(write);
      }
    }
    return new CommitPart(unpacked, allConditions, List.of());
  }

  @SuppressWarnings("ReferenceEquality") // Callers may write empty values.
  private static boolean needsOperation(Write write) {
    return write.isDelta() || write.value() == PLACEHOLDER;
  }

  /** Fails the request if {@code write} would store a placeholder, or a delta as a value. */
  private void checkOperation(Write write) {
    if (needsOperation(write)) {
      Condition condition = conditions.get(write.key());
      if (!operations.containsKey(write.key())
          || (!write.isDelta() && (condition == null || condition.operation() == null))) {
        throw new MuroException(
            SqlState.INTERNAL_ERROR,
            "the deferred write of key " + write.key() + " has no operation");
      }
    }
  }

  private void requireKnownValue(Bytes key) {
    if (operations.containsKey(key)) {
      throw new ConditionFailedException(key);
    }
  }
}
