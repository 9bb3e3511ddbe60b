package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The state of a buffer before its open {@code DeferredWrites}, and the keys that those insert. */
record Deferral(KvSavepoint savepoint, Set<Bytes> earlierConditionKeys, Set<Bytes> insertedKeys) {
  /** Returns the inserts and the new ones of {@code conditions}, with all {@code deltas}. */
  CommitPart toCommitPart(Map<Bytes, Condition> conditions, List<Write> deltas) {
    NavigableMap<Bytes, Write> locked = new TreeMap<>();
    Map<Bytes, Condition> checked = new LinkedHashMap<>(conditions);
    checked.keySet().removeAll(earlierConditionKeys);
    for (Bytes key : insertedKeys) {
      locked.put(key, new Write(key, Bytes.EMPTY));
      checked.put(key, new Condition(key, false, null));
    }
    deltas.forEach(delta -> locked.put(delta.key(), delta));
    return new CommitPart(List.copyOf(locked.values()), List.copyOf(checked.values()), List.of());
  }
}
