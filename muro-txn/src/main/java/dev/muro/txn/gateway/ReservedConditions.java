package dev.muro.txn.gateway;

import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The conditions that a transaction has checked before its commit. It can lose their locks
 * unnoticed, so it checks them again before it reports a newer state. Confined to the node loop.
 */
final class ReservedConditions {
  /** The timestamp up to which each condition is known to hold. */
  private final Map<Condition, Long> validTimestamps = new LinkedHashMap<>(0);

  /** At most the lowest of {@link #validTimestamps}. */
  private long lowestTimestamp = Long.MAX_VALUE;

  private volatile boolean confirmed = true;

  /** Thread-safe. */
  boolean isConfirmed() {
    return confirmed;
  }

  /** Records that {@code conditions} hold, and that any later change is above {@code timestamp}. */
  void recordCheck(List<Condition> conditions, long timestamp) {
    for (Condition condition : conditions) {
      validTimestamps.put(condition, timestamp);
      lowestTimestamp = Math.min(lowestTimestamp, timestamp);
    }
  }

  /** Records that the transaction has read a version with {@code newestTimestamp}. */
  void recordRead(long newestTimestamp) {
    if (newestTimestamp > lowestTimestamp) {
      confirmed = false;
    }
  }

  /** Precedes a request for {@code part}, whose deltas show a state that has no timestamp. */
  void recordRequest(CommitPart part) {
    if (!validTimestamps.isEmpty() && part.writes().stream().anyMatch(Write::isDelta)) {
      validTimestamps.replaceAll((_, _) -> 0L);
      confirmed = false;
    }
  }

  /** The reservation of a delta of {@code part} includes the presence of its key. */
  void recordAdmission(CommitPart part) {
    if (!validTimestamps.isEmpty()) {
      part.writes().stream()
          .filter(Write::isDelta)
          .forEach(delta -> validTimestamps.remove(new Condition(delta.key(), true, null)));
      if (validTimestamps.isEmpty()) {
        recordConfirmation();
      }
    }
  }

  /** Returns the conditions that are not known to hold at {@code timestamp}. */
  List<Condition> listUnconfirmed(long timestamp) {
    return confirmed
        ? List.of()
        : validTimestamps.entrySet().stream()
            .filter(entry -> entry.getValue() < timestamp)
            .map(Map.Entry::getKey)
            .toList();
  }

  void recordConfirmation() {
    lowestTimestamp = validTimestamps.values().stream().reduce(Long.MAX_VALUE, Math::min);
    confirmed = true;
  }
}
