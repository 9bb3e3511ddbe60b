package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.LeaderLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the fields that writes change, so that they pass the shared locks on other fields. */
record WriteFields(ValueTransformer transformer, LeaderLog log, LockTable table) {
  /**
   * Returns {@code locks}, which begin with one for each write of {@code part}, with the fields
   * that those writes would change now.
   */
  List<Lock> narrowLocks(List<Lock> locks, CommitPart part, Contender writer) {
    if (part.writes().isEmpty()) {
      return locks;
    }
    Map<Bytes, Bytes> operations = new HashMap<>(0);
    part.conditions().stream()
        .filter(condition -> condition.operation() != null)
        .forEach(condition -> operations.put(condition.key(), condition.operation()));
    List<Lock> narrowed = new ArrayList<>(locks);
    for (int index = 0; index < part.writes().size(); index++) {
      Write write = part.writes().get(index);
      if (write.isDelta()) {
        narrowed.set(
            index, locks.get(index).withFields(transformer.findDeltaFields(write.getDelta())));
      } else if (table.hasFieldReader(writer, write.key())) {
        narrowed.set(index, locks.get(index).withFields(findChangedFields(write, operations)));
      }
    }
    return narrowed;
  }

  private long findChangedFields(Write write, Map<Bytes, Bytes> operations) {
    Bytes oldValue = log.readLatestValue(write.key());
    Bytes operation = operations.get(write.key());
    Bytes newValue =
        oldValue == null || operation == null
            ? write.value()
            : transformer.transformValue(oldValue, operation);
    // A request that only locks can have an empty placeholder.
    return oldValue == null || newValue == null || newValue.isEmpty()
        ? FieldLock.ALL_FIELDS
        : transformer.findChangedFields(oldValue, newValue);
  }
}
