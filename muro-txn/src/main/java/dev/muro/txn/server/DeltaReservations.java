package dev.muro.txn.server;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.txn.api.Escrow;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A leader's pending deltas, by key and by lock holder. A holder's deltas are pending until its
 * locks are released, which for a commit is when the log has its outcome.
 */
final class DeltaReservations {
  /**
   * Bounds the deltas of a key that are pending or wait for a prepare, and so the work of one
   * admission or one resolution. It covers a second at the rate of the hottest row.
   */
  private static final int MAX_DELTAS_PER_KEY = 4096;

  /** Every replica rewrites the value on its node loop. A larger one needs an ordinary write. */
  private static final int MAX_VALUE_BYTES = 64 << 10;

  /** One resolution can turn all deltas of a key into versions. This bounds their total size. */
  private static final int MAX_VERSION_BYTES_PER_KEY = 4 << 20;

  private static final class KeyEscrow {
    final Escrow escrow;
    int pendingCount;

    KeyEscrow(Escrow escrow) {
      this.escrow = escrow;
    }
  }

  private final GroupContext group;
  private final Escrow emptyEscrow;
  private final Map<Bytes, KeyEscrow> escrows = new HashMap<>();
  private final Map<LockHolder, List<Write>> deltasByHolder = new HashMap<>();

  DeltaReservations(GroupContext group) {
    this.group = group;
    emptyEscrow = group.transformer().createEscrow();
  }

  /** Returns whether {@code delta} is safe on {@code value}, the key's latest committed value. */
  boolean admitsDelta(Write delta, Bytes value) {
    if (value.length() > MAX_VALUE_BYTES) {
      return false;
    }
    KeyEscrow pending = escrows.get(delta.key());
    if (pending == null) {
      return emptyEscrow.admitsDelta(value, delta.getDelta());
    }
    return pending.pendingCount + group.state().getDeltaQueues().countQueued(delta.key())
            < Math.min(MAX_DELTAS_PER_KEY, MAX_VERSION_BYTES_PER_KEY / Math.max(1, value.length()))
        && pending.escrow.admitsDelta(value, delta.getDelta());
  }

  boolean hasPendingDeltas(Bytes key) {
    return escrows.containsKey(key);
  }

  boolean isReserved(LockHolder holder, Write delta) {
    return listReserved(holder).contains(delta);
  }

  List<Write> listReserved(LockHolder holder) {
    return deltasByHolder.getOrDefault(holder, List.of());
  }

  /** Makes the deltas among {@code writes} pending. They must have just been admitted. */
  void reserveDeltas(LockHolder holder, List<Write> writes) {
    for (Write write : writes) {
      if (write.isDelta() && !isReserved(holder, write)) {
        KeyEscrow pending =
            escrows.computeIfAbsent(
                write.key(), _ -> new KeyEscrow(group.transformer().createEscrow()));
        pending.escrow.addDelta(write.getDelta());
        pending.pendingCount++;
        deltasByHolder.computeIfAbsent(holder, _ -> new ArrayList<>(2)).add(write);
      }
    }
  }

  void releaseDelta(LockHolder holder, Write delta) {
    requireNonNull(deltasByHolder.get(holder)).remove(delta);
    removeFromEscrow(delta);
  }

  void releaseDeltas(LockHolder holder) {
    List<Write> deltas = deltasByHolder.remove(holder);
    if (deltas != null) {
      deltas.forEach(this::removeFromEscrow);
    }
  }

  private void removeFromEscrow(Write delta) {
    KeyEscrow pending = requireNonNull(escrows.get(delta.key()));
    if (--pending.pendingCount == 0) {
      escrows.remove(delta.key());
    } else {
      pending.escrow.removeDelta(delta.getDelta());
    }
  }
}
