package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.protocol.Condition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The conditions that a {@link WriteBuffer} has deferred since they were last verified. */
final class Assumptions {
  /** Bounds the keys, which outlast a spill. */
  private static final int MAX_SIZE_BYTES = 1 << 20;

  /** Null if they are too many. */
  private @Nullable List<Condition> conditions = new ArrayList<>();

  private long sizeBytes;

  void addCondition(Bytes key, boolean present) {
    sizeBytes += key.length() + WriteBuffer.KEY_OVERHEAD_BYTES;
    if (conditions != null && sizeBytes < MAX_SIZE_BYTES) {
      conditions.add(new Condition(key, present, null));
    } else {
      conditions = null;
    }
  }

  int getRetainedCount() {
    return conditions == null ? 0 : conditions.size();
  }

  /** Returns the conditions since the last call, or fails if they were too many. */
  List<Condition> takeConditions() {
    List<Condition> taken = conditions;
    if (taken == null) {
      throw new ConditionFailedException(Bytes.EMPTY);
    }
    conditions = new ArrayList<>();
    sizeBytes = 0;
    return taken;
  }
}
