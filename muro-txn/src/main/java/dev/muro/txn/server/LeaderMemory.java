package dev.muro.txn.server;

import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.MemoryUse;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the locks and the pending writes that all gateways together have at this node. */
final class LeaderMemory {
  private static final long LOCK_HEAP_BYTES = 256;

  /** A request for at most this many locks is never refused; its gateway accounts for it. */
  private static final int MAX_FREE_LOCK_COUNT = 64;

  /** A write is held in the request and in its log entry. */
  private static final int COPY_COUNT = 2;

  private static final long RESEND_DELAY_NANOS = 100 * Timeouts.MILLISECOND;

  /** The time that a gateway has to release the explicit locks of an idle transaction. */
  private static final long RECLAIM_NANOS = 1000 * Timeouts.MILLISECOND;

  private record IdleHolder(LockTable table, LockHolder holder) {}

  private final NodeServices node;
  private final MemoryLedger ledger;
  private final Supplier<List<LockTable>> lockTables;
  private final LedgerAccount lockMemory;

  /** The last count, plus the locks of the large requests since. */
  private long lockCount;

  private int pendingRequestCount;

  /** When the gateways of explicit locks were last asked for them. */
  private final Map<TransactionId, Long> reclaimNanos = new LinkedHashMap<>(0);

  LeaderMemory(NodeServices node, Supplier<List<LockTable>> lockTables) {
    this.node = node;
    this.ledger = node.getControls().memory();
    this.lockTables = lockTables;
    this.lockMemory = new LedgerAccount(ledger, MemoryUse.LEADERS);
  }

  /** Returns the callback for the answer to {@code request}, or null if it must not be served. */
  @Nullable Consumer<Response> reserveRequest(Request.ToGroup request, Consumer<Response> reply) {
    return switch (request) {
      case Request.LockedRead read ->
          reserveLocks(read.contender().id(), read.listRanges().size(), reply);
      case Request.FieldRead(var read, _) -> reserveRequest(read, reply);
      case Request.LockPart lock ->
          reserveLocks(
              lock.contender().id(),
              lock.part().writes().size()
                  + lock.part().conditions().size()
                  + lock.part().reads().size(),
              reply);
      case Request.Commit commit -> reserveWrites(commit.part().writes(), reply);
      case Request.Stage stage -> reserveWrites(stage.writes(), reply);
      case Request.StagePart stage -> {
        // Plain writes are locked without an object per key, and reads mostly are locked already.
        int count =
            SortedWrites.listDeltaCandidates(stage.part().writes()).size()
                + stage.part().conditions().size();
        yield reserveLocks(stage.contender().id(), count, reply) == null
            ? null
            : reserveWrites(stage.part().writes(), reply);
      }
      default -> reply;
    };
  }

  /** Releases the memory of the locks that have ended. */
  void recountLocks() {
    lockCount = lockTables.get().stream().mapToLong(LockTable::countKeyLocks).sum();
    lockMemory.shrinkTo(lockCount * LOCK_HEAP_BYTES);
  }

  private @Nullable Consumer<Response> reserveLocks(
      TransactionId requester, int count, Consumer<Response> reply) {
    if (count <= MAX_FREE_LOCK_COUNT) {
      return reply;
    }
    if (!tryReserveLocks(count)) {
      recountLocks();
      if (!tryReserveLocks(count)) {
        boolean awaitsGateway = releaseIdleHolders(requester);
        if (!tryReserveLocks(count)) {
          if (awaitsGateway) {
            node.schedule(RESEND_DELAY_NANOS, () -> reply.accept(new Response.Waiting(false)));
          } else {
            reply.accept(new Response.OutOfMemory());
          }
          return null;
        }
      }
    }
    lockCount += count;
    return reply;
  }

  private boolean tryReserveLocks(int count) {
    return lockMemory.tryGrowToHardLimit((lockCount + count) * LOCK_HEAP_BYTES);
  }

  /**
   * Releases the largest idle holders other than {@code requester}, until the rest are within a
   * third of the limit. Their commits validate their reads, as after a wound. Only its gateway may
   * release a holder of explicit locks.
   *
   * @return whether a gateway may be about to do that
   */
  private boolean releaseIdleHolders(TransactionId requester) {
    List<IdleHolder> candidates = new ArrayList<>();
    for (LockTable table : lockTables.get()) {
      for (LockHolder holder :
          table.listIdleHolders(node.getMonotonicNanos() - Timeouts.IDLE_HOLDER_NANOS)) {
        if (holder.getGrantedLockCount() > MAX_FREE_LOCK_COUNT
            && !holder.getContender().id().equals(requester)) {
          candidates.add(new IdleHolder(table, holder));
        }
      }
    }
    candidates.sort(Comparator.comparingLong(idle -> idle.holder().getGrantedLockCount()));
    long nowNanos = node.getMonotonicNanos();
    reclaimNanos.values().removeIf(nanos -> nowNanos - nanos > Timeouts.IDLE_HOLDER_NANOS);
    boolean awaitsGateway = false;
    long retainedCount = 0;
    for (IdleHolder idle : candidates) {
      retainedCount += idle.holder().getGrantedLockCount();
      if (retainedCount * LOCK_HEAP_BYTES <= ledger.getTaskShareBytes()) {
        continue;
      }
      if (idle.holder().isExplicit()) {
        TransactionId id = idle.holder().getContender().id();
        if (nowNanos - reclaimNanos.computeIfAbsent(id, _ -> nowNanos) < RECLAIM_NANOS) {
          node.sendNotification(id.gateway(), new Request.ReclaimLocks(id));
          awaitsGateway = true;
        }
      } else {
        idle.table().releaseHolder(idle.holder());
      }
    }
    recountLocks();
    return awaitsGateway;
  }

  /** One request always proceeds: its own transaction may hold the memory that is missing. */
  private @Nullable Consumer<Response> reserveWrites(List<Write> writes, Consumer<Response> reply) {
    long sizeBytes = COPY_COUNT * SortedWrites.computeSizeBytes(writes);
    if (sizeBytes <= LedgerAccount.FREE_BYTES) {
      return reply;
    }
    LedgerAccount account = new LedgerAccount(ledger, MemoryUse.LEADERS);
    if (!account.tryGrowTo(sizeBytes) && pendingRequestCount > 0) {
      // The gateway still has the writes, and sends them again.
      node.schedule(RESEND_DELAY_NANOS, () -> reply.accept(new Response.Waiting(false)));
      return null;
    }
    pendingRequestCount++;
    return response -> {
      pendingRequestCount--;
      account.close();
      reply.accept(response);
    };
  }
}
