package dev.muro.engine.advisory;

import dev.muro.common.Bytes;
import dev.muro.common.CancellationScope;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.pgwire.engine.AdvisoryLockHolder;
import dev.muro.replica.Layout;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.types.AdvisoryLock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A node's side of the cluster's advisory locks. A node that cannot renew its lease ends the
 * sessions that have claims. The system group's leader later deletes the lease, and then its
 * claims. Thread-safe.
 */
public final class AdvisoryLockService {
  /** Also the interval at which a waiter looks for a grant whose message was lost. */
  private static final long DEADLOCK_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long EXPIRY_NANOS =
      Timeouts.addDriftMargin(NodeLease.DURATION_NANOS + Duration.ofSeconds(1).toNanos());

  private final Environment environment;
  private final Supplier<Layout> layouts;
  private final Executor executor;
  private final LockStore store;
  private final Map<LockClaim, CompletableFuture<Boolean>> awaitedGrants =
      new ConcurrentHashMap<>();
  private final Set<LockClaim> grantedClaims = ConcurrentHashMap.newKeySet();
  private @Nullable NodeLease lease;

  /** When {@link #expireLeases} first saw each record. Only that method uses it. */
  private final Map<LockStore.Lease, Long> firstSeenNanos = new HashMap<>();

  /** Whether claims may have outlasted their lease. Only {@link #expireLeases} uses it. */
  private boolean needsCleanup = true;

  private record LeasedClaim(LockClaim claim, NodeLease lease) {}

  public AdvisoryLockService(
      Environment environment,
      Transport transport,
      KvClient client,
      Supplier<Layout> layouts,
      Executor executor) {
    this.environment = environment;
    this.layouts = layouts;
    this.executor = executor;
    Rpc<LockClaim, LockClaim> grants =
        new Rpc<>(
            environment,
            transport,
            Service.ADVISORY_LOCKS,
            Codec.of(LockClaim.class),
            Codec.of(LockClaim.class));
    grants.serve(
        (_, claim) -> {
          Optional.ofNullable(awaitedGrants.get(claim)).ifPresent(grant -> grant.complete(true));
          return CompletableFuture.completedFuture(claim);
        });
    store =
        new LockStore(
            client, claim -> grants.send(claim.lease().node(), claim, TrafficClass.FOREGROUND));
  }

  public AdvisoryLockHolder createHolder(int processId, Runnable lossListener) {
    return new Holder(processId, lossListener);
  }

  /** Returns the claims of this node's sessions on all keys. It needs no other node. */
  public LockQueue listLocalClaims() {
    return new LockQueue(List.copyOf(grantedClaims), List.copyOf(awaitedGrants.keySet()));
  }

  /** Removes the leases that were not renewed, if this node leads the system group. Blocks. */
  public void expireLeases() {
    if (!environment
        .nodeId()
        .equals(layouts.get().locateKey(SystemKeys.ADVISORY_LEASES.start()).leader())) {
      needsCleanup = true;
      return;
    }
    List<LockStore.Lease> leases = store.listLeases();
    long nowNanos = environment.clock().getMonotonicNanos();
    firstSeenNanos.keySet().retainAll(leases);
    for (LockStore.Lease stored : leases) {
      if (nowNanos - firstSeenNanos.computeIfAbsent(stored, _ -> nowNanos) > EXPIRY_NANOS) {
        needsCleanup = true;
        store.deleteLease(stored);
      }
    }
    if (needsCleanup) {
      // A lease is stored before its claims, so the leases must be read last.
      List<LockClaim> claims =
          store.listQueues().stream().flatMap(LockQueue::streamClaims).toList();
      Set<LockClaim.LeaseId> leaseIds =
          store.listLeases().stream().map(LockStore.Lease::id).collect(Collectors.toSet());
      store.removeClaims(
          claims.stream().filter(claim -> !leaseIds.contains(claim.lease())).toList());
      needsCleanup = false;
    }
  }

  private synchronized LeasedClaim createClaim(
      int processId, AdvisoryLock lock, Runnable lossListener) {
    LockClaim claim = lease == null ? null : lease.createClaim(processId, lock, lossListener);
    if (claim == null) {
      lease = new NodeLease(environment, store, executor);
      claim = lease.createClaim(processId, lock, lossListener);
    }
    if (claim == null) {
      throw new MuroException(
          SqlState.CANNOT_CONNECT_NOW, "cannot store the lease for advisory locks");
    }
    return new LeasedClaim(claim, Objects.requireNonNull(lease));
  }

  private void awaitGrant(
      LockClaim claim, CompletableFuture<Boolean> grant, IntConsumer longWaitListener) {
    Duration timeout = CancellationScope.getLockTimeout();
    long startNanos = environment.clock().getMonotonicNanos();
    // The last session to join a cycle finds it, so one check for each wait suffices.
    boolean isChecked = false;
    while (true) {
      long remainingNanos =
          timeout.isZero()
              ? Long.MAX_VALUE
              : timeout.toNanos() - (environment.clock().getMonotonicNanos() - startNanos);
      if (Futures.await(
          grant
              .copy()
              .completeOnTimeout(
                  false, Math.min(remainingNanos, DEADLOCK_TIMEOUT_NANOS), TimeUnit.NANOSECONDS))) {
        return;
      }
      if (remainingNanos <= DEADLOCK_TIMEOUT_NANOS) {
        throw new MuroException(
            SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
      }
      if (store.readQueue(claim.lock()).granted().contains(claim)) {
        return;
      }
      if (!isChecked) {
        isChecked = true;
        if (store.removeIfDeadlocked(claim)) {
          throw new MuroException(
              SqlState.DEADLOCK_DETECTED,
              "deadlock detected while waiting for advisory lock " + claim.lock().key());
        }
      }
      longWaitListener.accept(claim.processId());
    }
  }

  private void removeClaims(List<LeasedClaim> claims) {
    boolean mayBeStored = false;
    try {
      store.removeClaims(claims.stream().map(LeasedClaim::claim).toList());
    } catch (MuroException _) {
      mayBeStored = true;
    }
    for (LeasedClaim leased : claims) {
      grantedClaims.remove(leased.claim());
      leased.lease().endClaim(leased.claim(), mayBeStored);
    }
  }

  private final class Holder implements AdvisoryLockHolder {
    private final int processId;
    private final Runnable lossListener;
    private final Map<AdvisoryLock, LeasedClaim> claims = new HashMap<>();

    /** By lock, the decision of the commits under it that have failed with 40003. */
    private final Map<AdvisoryLock, CompletableFuture<Void>> decisions = new HashMap<>(0);

    Holder(int processId, Runnable lossListener) {
      this.processId = processId;
      this.lossListener = lossListener;
    }

    @Override
    public boolean acquireLock(AdvisoryLock lock, boolean mayWait, IntConsumer longWaitListener) {
      LeasedClaim leased = createClaim(processId, lock, lossListener);
      LockClaim claim = leased.claim();
      CompletableFuture<Boolean> grant = new CompletableFuture<>();
      awaitedGrants.put(claim, grant);
      try {
        leased.lease().awaitCreation();
        if (!store.addClaim(claim, mayWait).granted().contains(claim)) {
          if (!mayWait) {
            leased.lease().endClaim(claim, false);
            return false;
          }
          awaitGrant(claim, grant, longWaitListener);
        }
        grantedClaims.add(claim);
        claims.put(lock, leased);
        return true;
      } catch (MuroException error) {
        if (error.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN
            || error.getSqlState() == SqlState.CANNOT_CONNECT_NOW) {
          leased.lease().endClaim(claim, true);
          throw new MuroException(
              SqlState.CANNOT_CONNECT_NOW, "cannot reach a majority for the advisory locks", error);
        }
        removeClaims(List.of(leased));
        throw error;
      } finally {
        awaitedGrants.remove(claim);
      }
    }

    @Override
    public void releaseLocks(Collection<AdvisoryLock> locks) {
      List<LeasedClaim> released = new ArrayList<>();
      for (AdvisoryLock lock : locks) {
        LeasedClaim leased = Objects.requireNonNull(claims.remove(lock));
        CompletableFuture<Void> decision = decisions.remove(lock);
        if (decision == null || decision.isDone()) {
          released.add(leased);
        } else {
          leased.lease().removeLossListener(leased.claim());
          var _ = decision.thenRunAsync(() -> removeClaims(List.of(leased)), executor);
        }
      }
      removeClaims(released);
    }

    @Override
    public void retainLocksUntil(CompletableFuture<Void> decision) {
      claims.keySet().forEach(lock -> decisions.merge(lock, decision, CompletableFuture::allOf));
    }

    @Override
    public Set<Bytes> listFenceKeys() {
      return claims.values().stream()
          .map(leased -> LockStore.createLeaseKey(leased.claim().lease()))
          .collect(Collectors.toSet());
    }
  }
}
