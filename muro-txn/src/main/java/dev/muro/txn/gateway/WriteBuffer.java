package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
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
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's writes and deferred conditions. Confined to the transaction's thread, and to the
 * node loop while that thread awaits a result.
 */
final class WriteBuffer {
  /** Charged per key for its objects and framing, so that tiny writes are bounded too. */
  private static final int KEY_OVERHEAD_BYTES = 16;

  /** Bounds the work that one commit does on a leader's loop. */
  private static final int MAX_TRANSFORMS = 64;

  /**
   * Up to this many, conditions are checked in the order of their calls. Further keys that must be
   * absent become writes of the kind {@code INSERT}, and more writes than this are packed.
   */
  private static final int MAX_SMALL_COUNT = 128;

  private final NavigableMap<Bytes, Write> writes = new TreeMap<>();
  private final Map<Bytes, Condition> conditions = new LinkedHashMap<>();

  /** The operations and deltas, by key. The new values of these keys are unknown. */
  private final NavigableMap<Bytes, Bytes> operations = new TreeMap<>();

  /** Written keys that are absent from the store, and need no check. */
  private final Set<Bytes> absentKeys = new HashSet<>();

  private long sizeBytes;

  void addWrite(Bytes key, @Nullable Bytes value) {
    requireKnownValue(key);
    Write write = new Write(key, value);
    Write replaced = putWrite(write);
    if (replaced != null && replaced.kind() == Write.Kind.INSERT) {
      writes.put(key, new Write(key, value, Write.Kind.INSERT));
    }
  }

  /** Writes {@code key} on the condition that it is absent. */
  void addInsert(Bytes key, Bytes value) {
    if (conditions.size() < MAX_SMALL_COUNT || findPresence(key) != null) {
      addCondition(key, false);
      addWrite(key, value);
    } else {
      putWrite(new Write(key, value, Write.Kind.INSERT));
    }
  }

  /** Writes {@code key}, which is absent unless this transaction has written it. */
  void addAbsentWrite(Bytes key, Bytes value) {
    int previousCount = writes.size();
    addWrite(key, value);
    if (writes.size() > previousCount && previousCount < MAX_SMALL_COUNT) {
      absentKeys.add(key);
    }
  }

  /** Returns the write that {@code write} replaces. */
  private @Nullable Write putWrite(Write write) {
    chargeBytes(write.getSizeBytes() + KEY_OVERHEAD_BYTES);
    Write replaced = writes.put(write.key(), write);
    if (replaced != null) {
      sizeBytes -= replaced.getSizeBytes() + KEY_OVERHEAD_BYTES;
    }
    return replaced;
  }

  /** Checks {@code key} against the buffer, or defers the check if the buffer doesn't decide it. */
  void addCondition(Bytes key, boolean present) {
    Boolean known = findPresence(key);
    if (known == null) {
      chargeBytes(key.length());
      conditions.put(key, new Condition(key, present, null));
    } else if (known != present) {
      throw new ConditionFailedException(key);
    }
  }

  /** Returns whether {@code key} is present if the commit succeeds, or null if that is open. */
  @Nullable Boolean findPresence(Bytes key) {
    Write write = writes.get(key);
    if (write != null) {
      return write.value() != null;
    }
    Condition condition = conditions.get(key);
    return condition == null ? null : condition.present();
  }

  boolean acceptsOperation(Bytes key) {
    return !writes.containsKey(key) && operations.size() < MAX_TRANSFORMS;
  }

  boolean addDelta(Bytes key, Bytes delta) {
    if (!acceptsOperation(key)) {
      return false;
    }
    putWrite(new Write(key, delta, Write.Kind.DELTA));
    operations.put(key, delta);
    return true;
  }

  /** Returns the keys with an operation that any of {@code requests} would read. */
  List<Bytes> listTransformedKeys(List<ReadRequest> requests) {
    if (operations.isEmpty()) {
      return List.of();
    }
    List<KeyRange> ranges = KeyRange.ofReads(requests);
    return operations.keySet().stream()
        .filter(key -> ranges.stream().anyMatch(range -> range.containsKey(key)))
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
    addWrite(key, result);
  }

  boolean addTransform(Bytes key, Bytes operation) {
    if (!acceptsOperation(key)) {
      return false;
    }
    chargeBytes(key.length() + operation.length());
    addWrite(key, Bytes.EMPTY);
    // An earlier condition without a write requires presence, which this one includes.
    conditions.put(key, new Condition(key, true, operation));
    operations.put(key, operation);
    return true;
  }

  @Nullable Write findWrite(Bytes key) {
    return writes.get(key);
  }

  /** Returns a copy of the writes in {@code span}, sorted by key. */
  List<Write> listWrites(Span span) {

    return List.copyOf(writes.subMap(span.start(), span.end()).values());
  }

  /** Returns a copy of all writes and conditions, without reads. */
  CommitPart toCommitPart() {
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

  private void requireKnownValue(Bytes key) {
    if (operations.containsKey(key)) {
      throw new ConditionFailedException(key);
    }
  }

  private void chargeBytes(int byteCount) {
    if (sizeBytes + byteCount > KvTransaction.MAX_WRITE_BYTES) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the transaction's writes exceed the limit of "
              + KvTransaction.MAX_WRITE_BYTES
              + " bytes");
    }
    sizeBytes += byteCount;
  }
}
