package dev.muro.engine.advisory;

import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.engine.advisory.LockClaim.LeaseId;
import dev.muro.types.AdvisoryLock;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lease under which the sessions of this node claim locks. Once ended, it stays so.
 * Thread-safe.
 */
final class NodeLease {
  /** From the start of a renewal. It outlasts a failover of the system group. */
  static final long DURATION_NANOS = Duration.ofSeconds(8).toNanos();

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeLease.class);
  private static final long TICK_NANOS = Duration.ofMillis(250).toNanos();
  private static final long RENEWAL_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(60).toNanos();

  /** A commit with an unknown outcome can add its claim after the first removal. */
  private static final int CLEANUP_COUNT = 10;

  private final Environment environment;
  private final LockStore store;
  private final Executor executor;
  private final LeaseId id;
  private final CompletableFuture<Void> creation;

  /** The claims that sessions hold or await, with the listeners for their loss. */
  private final Map<LockClaim, Runnable> activeClaims = new HashMap<>();

  private long claimCount;
  private long renewedAtNanos;
  private long usedAtNanos;
  private int remainingCleanupCount;
  private boolean isRenewing;
  private boolean hasEnded;

  NodeLease(Environment environment, LockStore store, Executor executor) {
    this.environment = environment;
    this.store = store;
    this.executor = executor;
    id = new LeaseId(environment.nodeId(), new SecureRandom().nextLong());
    renewedAtNanos = environment.clock().getMonotonicNanos();
    usedAtNanos = renewedAtNanos;
    creation = CompletableFuture.runAsync(() -> store.createLease(id), executor);
    var _ = creation.thenRun(() -> environment.loop().execute(this::runTick));
  }

  /** Blocks until the lease is stored, or fails with 57P03. */
  void awaitCreation() {
    Futures.await(creation);
  }

  /** Returns a new claim, or null if the lease has ended. */
  synchronized @Nullable LockClaim createClaim(
      int processId, AdvisoryLock lock, Runnable lossListener) {
    if (hasEnded || isExpired() || creation.isCompletedExceptionally()) {
      return null;
    }
    LockClaim claim = new LockClaim(id, processId, ++claimCount, lock);
    activeClaims.put(claim, lossListener);
    return claim;
  }

  /** Keeps {@code claim} active without its session. */
  synchronized void removeLossListener(LockClaim claim) {
    activeClaims.replace(claim, () -> {});
  }

  /** Ends {@code claim}. If it {@code mayBeStored}, the next renewals remove it. */
  synchronized void endClaim(LockClaim claim, boolean mayBeStored) {
    activeClaims.remove(claim);
    usedAtNanos = environment.clock().getMonotonicNanos();
    if (mayBeStored) {
      remainingCleanupCount = CLEANUP_COUNT;
    }
  }

  private synchronized boolean isAbandoned(LockClaim claim) {
    return claim.lease().equals(id) && !activeClaims.containsKey(claim);
  }

  private boolean isExpired() {
    return environment.clock().getMonotonicNanos() - renewedAtNanos > DURATION_NANOS;
  }

  private synchronized void runTick() {
    long nowNanos = environment.clock().getMonotonicNanos();
    if (isExpired() || (activeClaims.isEmpty() && nowNanos - usedAtNanos > MAX_IDLE_NANOS)) {
      endLease();
    }
    if (hasEnded) {
      return;
    }
    if (!isRenewing && nowNanos - renewedAtNanos >= RENEWAL_INTERVAL_NANOS) {
      isRenewing = true;
      executor.execute(() -> renewLease(nowNanos));
    }
    environment.loop().schedule(TICK_NANOS, this::runTick);
  }

  private void renewLease(long startNanos) {
    try {
      if (!store.renewLease(id)) {
        endLease();
      } else if (recordRenewal(startNanos)) {
        store.removeMatchingClaims(this::isAbandoned);
        synchronized (this) {
          remainingCleanupCount--;
        }
      }
    } catch (MuroException error) {
      LOGGER.debug("Cannot renew the advisory lock lease {}", id, error);
    } finally {
      synchronized (this) {
        isRenewing = false;
      }
    }
  }

  /** Returns whether abandoned claims may be stored. */
  private synchronized boolean recordRenewal(long startNanos) {
    renewedAtNanos = startNanos;
    return remainingCleanupCount > 0;
  }

  private synchronized void endLease() {
    hasEnded = true;
    if (!activeClaims.isEmpty()) {
      LOGGER.warn("The advisory lock lease {} has expired with {} claims", id, activeClaims.size());
    }
    Set.copyOf(activeClaims.values()).forEach(executor::execute);
    activeClaims.clear();
  }
}
