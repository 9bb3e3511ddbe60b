package dev.muro.txn.server.delta;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.txn.api.Escrow;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.commit.LatestRow;
import dev.muro.txn.state.DeltaQueues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A leader's pending deltas, by key and by lock holder. A holder's deltas are pending until its
 * locks are released, which for a commit is when the log has its outcome.
 */
public final class DeltaReservations {
  /**
   * Bounds the deltas of a key that are pending or wait for a prepare, and so the work of one
   * admission or one resolution. It covers a second at the rate of the hottest row.
   */
  private static final int MAX_DELTAS_PER_KEY = 4096;

  /** Every replica rewrites the value on its node loop. A larger one needs an ordinary write. */
  public static final int MAX_VALUE_BYTES = 64 << 10;

  /** One resolution can turn all deltas of a key into versions. This bounds their total size. */
  private static final int MAX_VERSION_BYTES_PER_KEY = 4 << 20;

  /** Most keys never have a second pending delta, so the first is added to an escrow on demand. */
  private final class KeyEscrow {
    private final Write firstDelta;
    private @Nullable Escrow escrow;
    int pendingCount = 1;

    KeyEscrow(Write firstDelta) {
      this.firstDelta = firstDelta;
      // The prepares of an earlier term may precede deltas that committed in that term.
      DeltaQueues queues = group.state().getDeltaQueues();
      if (queues.countQueued(firstDelta.key()) > 0) {
        queues
            .copyQueued(firstDelta.key(), Long.MAX_VALUE)
            .forEach((position, delta) -> getEscrow().commitDelta(delta, position));
      }
    }

    Escrow getEscrow() {
      if (escrow == null) {
        escrow = group.transformer().createEscrow();
        escrow.addDelta(firstDelta.getDelta());
      }
      return escrow;
    }

    /** Returns true only if {@code delta} is the one delta that this key has had pending. */
    boolean hasOnly(Write delta) {
      return escrow == null && firstDelta.equals(delta);
    }
  }

  private final GroupContext group;
  private final Escrow emptyEscrow;
  private final Map<Bytes, KeyEscrow> escrows = new HashMap<>();
  private final Map<LockHolder, Set<Write>> deltasByHolder = new HashMap<>();

  public DeltaReservations(GroupContext group) {
    this.group = group;
    emptyEscrow = group.transformer().createEscrow();
  }

  /** As below, for a {@code row} that exists. */
  boolean admitsDelta(Write delta, LatestRow row) {
    Bytes value = requireNonNull(row.value());
    return (row.deltaResult() != null
            && value.length() <= MAX_VALUE_BYTES
            && (escrows.isEmpty() || !escrows.containsKey(delta.key())))
        || admitsDelta(delta, value);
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
        && pending.getEscrow().admitsDelta(value, delta.getDelta());
  }

  /** See {@link Escrow#holdsAfterAnySubset}. */
  public boolean holdsAfterAnySubset(Bytes storedValue, List<Bytes> unstoredDeltas, Write delta) {
    KeyEscrow pending = escrows.get(delta.key());
    return (pending == null ? emptyEscrow : pending.getEscrow())
        .holdsAfterAnySubset(storedValue, unstoredDeltas, delta.getDelta());
  }

  /** Returns whether {@code delta} fails on {@code value} whatever the pending deltas do. */
  boolean declinesDelta(Write delta, @Nullable Bytes value) {
    if (value == null) {
      return true;
    }
    KeyEscrow pending = escrows.get(delta.key());
    return !admitsDelta(delta, value)
        && (pending == null || pending.getEscrow().declinesDelta(value, delta.getDelta()));
  }

  /**
   * Records a commit, and returns {@code writes} with the effects of {@link Escrow#commitDelta}.
   */
  public List<Write> commitDeltas(List<Write> writes, CommitId id, long timestamp) {
    if (escrows.isEmpty() || writes instanceof PackedWrites) {
      return writes;
    }
    List<Write> effective = new ArrayList<>(writes.size());
    for (Write write : writes) {
      KeyEscrow pending = write.isDelta() ? escrows.get(write.key()) : null;
      effective.add(
          pending == null || pending.hasOnly(write)
              ? write
              : new Write(
                  write.key(),
                  pending
                      .getEscrow()
                      .commitDelta(write.getDelta(), id.encodeSerialPosition(timestamp)),
                  Write.Kind.DELTA));
    }
    return effective;
  }

  /** Returns whether only the key's value can keep {@code delta} from being admitted. */
  boolean canOverlap(Write delta) {
    KeyEscrow pending = escrows.get(delta.key());
    return pending == null || pending.getEscrow().canOverlap(delta.getDelta());
  }

  boolean isReserved(LockHolder holder, Write delta) {
    return listReserved(holder).contains(delta);
  }

  public Set<Write> listReserved(LockHolder holder) {
    return deltasByHolder.getOrDefault(holder, Set.of());
  }

  /** Makes the deltas among {@code writes} pending. They must have just been admitted. */
  public void reserveDeltas(LockHolder holder, List<Write> writes) {
    for (Write write : writes) {
      if (write.isDelta() && !isReserved(holder, write)) {
        KeyEscrow pending = escrows.get(write.key());
        if (pending == null) {
          escrows.put(write.key(), new KeyEscrow(write));
        } else {
          pending.getEscrow().addDelta(write.getDelta());
          pending.pendingCount++;
        }
        deltasByHolder.computeIfAbsent(holder, _ -> new LinkedHashSet<>(4)).add(write);
      }
    }
  }

  public void releaseDelta(LockHolder holder, Write delta) {
    requireNonNull(deltasByHolder.get(holder)).remove(delta);
    removeFromEscrow(delta);
  }

  public void releaseDeltas(LockHolder holder) {
    Set<Write> deltas = deltasByHolder.remove(holder);
    if (deltas != null) {
      deltas.forEach(this::removeFromEscrow);
    }
  }

  private void removeFromEscrow(Write delta) {
    KeyEscrow pending = requireNonNull(escrows.get(delta.key()));
    if (--pending.pendingCount == 0) {
      escrows.remove(delta.key());
    } else {
      pending.getEscrow().removeDelta(delta.getDelta());
    }
  }
}
