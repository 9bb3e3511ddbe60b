package dev.muro.txn.api;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The writes and deferred checks of a read-write transaction. They stay buffered at the gateway
 * until {@link KvTransaction#commit}.
 */
public interface WriteSet {
  /**
   * The limit on one write plus all deferred checks, beyond which a write throws 54000. See also
   * {@link StagingLimits}.
   */
  int MAX_WRITE_BYTES = 32 << 20;

  /**
   * Opens a snapshot of this transaction's present writes within {@code spans}. Its reads fail with
   * 53200 once the hidden writes have exceeded the node's memory.
   */
  default StatementSnapshot openStatementSnapshot(List<Span> spans) {
    throw new UnsupportedOperationException(
        "the transaction " + this + " has no statement snapshots");
  }

  /**
   * Creates a savepoint. Its undo does not cover what was left to the commit: conditions,
   * operations and deltas.
   */
  KvSavepoint createSavepoint();

  /** Buffers a write of {@code key}. */
  void put(Bytes key, Bytes value);

  /** Returns whether {@code key} has an operation or a delta that no read has applied yet. */
  default boolean hasOperation(Bytes key) {
    return false;
  }

  /**
   * Returns the first keys of {@code span} that this transaction has written, at least one if any.
   */
  default List<Bytes> listWrittenKeys(Span span) {
    throw new UnsupportedOperationException("the transaction " + this + " cannot list its writes");
  }

  /** Buffers a deletion of {@code key}. */
  void delete(Bytes key);

  /**
   * Buffers a write, and makes the commit fail with {@link ConditionFailedException} if {@code key}
   * exists. Makes no trip.
   *
   * @throws ConditionFailedException if this transaction has already put {@code key}
   */
  void putIfAbsent(Bytes key, Bytes value);

  /**
   * Like {@link #put}, for a key that is absent before this transaction whenever it commits, such
   * as an index entry of a new row. Nothing checks that, and the replicas need not read the key.
   */
  default void putAbsent(Bytes key, Bytes value) {
    put(key, value);
  }

  /**
   * Makes the commit fail with {@link ConditionFailedException} if {@code key} is absent. Its lock
   * conflicts only with a deletion of the key. Makes no trip.
   *
   * @throws ConditionFailedException if this transaction has already deleted {@code key}
   */
  void requirePresent(Bytes key);

  /** Returns whether thousands of further conditions would be cheaper than reads. */
  default boolean hasRoomForConditions() {
    return false;
  }

  /**
   * Makes the commit fail with {@link ConditionFailedException} if {@code key} exists. It takes a
   * shared lock, and makes no trip.
   *
   * @return false, with no effect, if this transaction has too many conditions
   * @throws ConditionFailedException if this transaction has already put {@code key}
   */
  default boolean requireAbsent(Bytes key) {
    return false;
  }

  /**
   * Makes the commit lock {@code key} and replace its value with what the leader's {@link
   * ValueTransformer} makes of it and {@code operation}. The commit fails with {@link
   * ConditionFailedException} if the key is absent or the transformer declines. Makes no trip.
   *
   * <p>A later read of {@code key} locks it exclusively and applies the operation at the gateway.
   * That read fails with the same exception if the transformer declines. So does a write that such
   * a read does not precede.
   *
   * @return false, with no effect, if this transaction has written {@code key}, has a savepoint or
   *     has too many such operations
   */
  boolean transformAtCommit(Bytes key, Bytes operation);

  /**
   * Like {@link #transformAtCommit}, but {@code delta} does not wait for other transactions' deltas
   * on {@code key} if the key's {@link Escrow} admits it. The commit may decline it because of an
   * unreplicated write; {@link #reserveDelta} does not.
   */
  boolean addDeltaAtCommit(Bytes key, Bytes delta);

  /**
   * Like {@link #addDeltaAtCommit}, but makes a trip to have {@code delta} admitted now. The commit
   * or a later read can then decline it only if the reservation was lost or that read had to wait.
   *
   * @return false, with no effect, also if {@code key} is absent. Fails with {@link
   *     DeltaDeclinedException} if the delta is declined; with an open savepoint, the result is
   *     false instead
   */
  CompletableFuture<Boolean> reserveDelta(Bytes key, Bytes delta);

  /** Returns how many deltas {@link #addDeltas} can take at most. */
  default int getMaxDeltaCount() {
    return 0;
  }

  /**
   * Returns whether {@link #addDeltas} may get {@code key}, which this transaction has not written.
   */
  default boolean acceptsDelta(Bytes key) {
    return false;
  }

  /**
   * Adds all {@code deltas}, whose keys differ, like {@link #reserveDelta} if they {@code
   * areReserved}, and else like {@link #addDeltaAtCommit}. Blocking.
   *
   * @return false, and adds none, if they are too large or one was not admitted
   */
  default boolean addDeltas(List<KeyValue> deltas, boolean areReserved) {
    return false;
  }

  /**
   * Like {@link #addDeltaAtCommit} for a delta that changes nothing, so a further operation on
   * {@code key} can join it.
   */
  default boolean addGuardAtCommit(Bytes key, Bytes guard) {
    return false;
  }

  /**
   * Starts to collect deferred writes, or returns null if the transaction is too large or has a
   * savepoint. Until they end, {@link #transformAtCommit} returns false, and a write that would
   * spill throws {@link ConditionFailedException}.
   */
  default @Nullable DeferredWrites beginDeferredWrites() {
    return null;
  }

  /** Returns whether a savepoint is open. */
  default boolean hasSavepoint() {
    return false;
  }
}
