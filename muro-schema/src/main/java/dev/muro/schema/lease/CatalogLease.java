package dev.muro.schema.lease;

import dev.muro.common.Clock;
import dev.muro.common.Environment;
import dev.muro.common.NodeId;
import dev.muro.net.Transport;
import dev.muro.schema.store.CatalogCache;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.SingleFlight;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.ProvenAge;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;

/**
 * Tells which catalog version includes every acknowledged schema change, mostly without a round
 * trip. Thread-safe.
 *
 * <p>A change is acknowledged only once every node has it, or {@link #EXPIRY_DELAY} after its
 * commit. So for {@link RenewedLease#DURATION} from the start of a refresh, the cache lacks none.
 */
public final class CatalogLease {

  /** The duration on a clock that is up to 10% faster than the holder's. */
  public static final Duration EXPIRY_DELAY = RenewedLease.DURATION.multipliedBy(11).dividedBy(10);

  private final Clock clock;
  private final CatalogStore store;
  private final SiteConfirmations siteConfirmations;
  private final RenewedLease<Long> versionLease;
  private final SingleFlight joinedRead = new SingleFlight(UnaryOperator.identity());
  private volatile boolean hasRefreshFailed;

  /**
   * Until then, the cache may lack a version that an earlier process of this node has acknowledged.
   */
  private volatile boolean hasReadSystemGroup;

  CatalogLease(
      Environment environment, Transport transport, CatalogStore store, Executor executor) {
    this.clock = environment.clock();
    this.siteConfirmations =
        new SiteConfirmations(
            environment,
            transport,
            store,
            uptimeNanos -> CompletableFuture.supplyAsync(() -> joinRead(uptimeNanos), executor));
    this.store = store;
    this.versionLease =
        new RenewedLease<>(
            clock, () -> CompletableFuture.supplyAsync(this::fetchVersion, executor));
  }

  /**
   * Returns a version that has every acknowledged change that the cache now lacks. The cache has it
   * when the future completes. That fails with 57P03 if the system group is unavailable.
   */
  public CompletableFuture<Long> findRequiredVersion() {
    return versionLease.acquireResult();
  }

  /** Returns whether the cache is known to have every acknowledged change. */
  public boolean isValid() {
    return findRequiredVersion().state() == Future.State.SUCCESS;
  }

  /**
   * Returns the cached catalog, however old. A node that has never read one does so now, or fails
   * with 57P03.
   */
  public StoredCatalog requireKnownCatalog() {
    CatalogCache cache = store.getCache();
    if (cache.getConfirmation() == null && cache.getCurrent().equals(StoredCatalog.EMPTY)) {
      refreshCache();
    }
    return cache.getCurrent();
  }

  /** Returns whether {@link #refreshCache} would probably fail. */
  public boolean isSystemGroupUnavailable() {
    return hasRefreshFailed || !store.reachesSystemGroup();
  }

  /** Returns the highest timestamp up to which the cache is known to have every change. */
  public long getConfirmedTimestamp() {
    CatalogConfirmation last = store.getCache().getConfirmation();
    return Math.max(
        last == null ? 0 : last.timestamp(), store.getCache().getCurrent().minimumTimestamp());
  }

  /** Brings the cache up to the newest version. Blocks. */
  public void refreshCache() {
    readSystemGroup();
  }

  /** As {@link #confirmCache}, and spares a statement after an idle time that trip. Blocks. */
  public void renewLease() {
    versionLease.renewWith(this::fetchVersion);
  }

  /** Brings the cache up to a version that was the newest less than a second ago. Blocks. */
  public CatalogConfirmation confirmCache() {
    boolean needsOwnRead = !hasReadSystemGroup || !store.getCache().includesUnfencedRevocations();
    List<NodeId> sources = siteConfirmations.listSources();
    if (sources.isEmpty()) {
      return readSystemGroup();
    }
    long uptimeNanos = clock.getUptimeNanos();
    CatalogConfirmation shared = needsOwnRead ? null : siteConfirmations.fetchConfirmation(sources);
    if (shared == null) {
      return joinRead(uptimeNanos);
    }
    hasRefreshFailed = false;
    store.getCache().recordConfirmation(shared);
    return shared;
  }

  /**
   * Returns the confirmation of a read that began at or after {@code minUptimeNanos}. Only one such
   * read runs at a time, so a slow system group gets fewer requests. Blocks.
   */
  private CatalogConfirmation joinRead(long minUptimeNanos) {
    while (true) {
      CatalogConfirmation last = hasReadSystemGroup ? store.getCache().getConfirmation() : null;
      if (last != null
          && last.bootId() == clock.getBootId()
          && last.uptimeNanos() >= minUptimeNanos) {
        return last;
      }
      joinedRead.runOrJoin(this::readSystemGroup);
    }
  }

  private CatalogConfirmation readSystemGroup() {
    long uptimeNanos = clock.getUptimeNanos();
    long wallNanos = clock.getWallNanos();

    long timestamp;
    try {
      timestamp = store.refreshCache();
    } catch (GroupUnavailableException e) {
      hasRefreshFailed = true;
      store.getCache().saveConfirmation();
      throw e;
    }
    hasRefreshFailed = false;
    hasReadSystemGroup = true;
    CatalogCache cache = store.getCache();
    cache.recordFencingStart();
    // Wrong wall clocks can have left timestamps ahead of real time.
    CatalogConfirmation confirmation =
        new CatalogConfirmation(
            cache.getCatalog().version(),
            clock.getBootId(),
            uptimeNanos,
            timestamp,
            Math.min(wallNanos, timestamp));
    cache.recordConfirmation(confirmation);
    return confirmation;
  }

  /**
   * Returns a wall time at which the cache was current, unless the last is over {@code maxAge} old.
   */
  public OptionalLong findCacheTimestamp(Duration maxAge) {
    CatalogConfirmation last = store.getCache().getConfirmation();
    if (last == null || last.findAge(clock).filter(age -> age.compareTo(maxAge) <= 0).isEmpty()) {
      return OptionalLong.empty();
    }
    long elapsedNanos = clock.getUptimeNanos() - last.uptimeNanos();
    // A change that was announced since was current at its commit.
    long advanceNanos =
        Math.min(elapsedNanos, store.getCache().getCurrent().minimumTimestamp() - last.timestamp());
    return OptionalLong.of(last.epochNanos() + Math.max(0, advanceNanos));
  }

  /**
   * Returns the detail of the notice for a result that depends on the cache, and on rows of {@code
   * rowAge}.
   */
  public String describeAge(ProvenAge rowAge) {
    return Optional.ofNullable(store.getCache().getConfirmation())
        .flatMap(confirmation -> confirmation.findAge(clock))
        .map(age -> rowAge.raiseBound(age.plus(age.dividedBy(10))).formatDetail())
        .orElse("The age of the cached catalog is unknown.");
  }

  private RenewedLease.Grant<Long> fetchVersion() {
    long startNanos = confirmCache().computeMonotonicStartNanos(clock);
    return new RenewedLease.Grant<>(store.getCache().getCatalog().version(), startNanos);
  }
}
