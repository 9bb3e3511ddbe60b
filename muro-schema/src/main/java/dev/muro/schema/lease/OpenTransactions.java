package dev.muro.schema.lease;

import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.dependency.Dependencies;
import dev.muro.common.Clock;
import dev.muro.common.Span;
import dev.muro.schema.rewrite.RewriteProtocol;
import dev.muro.schema.rewrite.RewriteProtocol.TransactionCounts;
import dev.muro.schema.store.CatalogCache;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.txn.api.KvTransaction;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog versions of this node's transactions that can't be replayed unnoticed. A rewrite
 * waits for them before it fences their version. Thread-safe.
 */
public final class OpenTransactions {
  /** One transaction's entry. */
  public final class Registration {
    private final boolean readOnly;
    private final @Nullable BooleanSupplier sessionSignal;
    private volatile StoredCatalog schema;
    private final Set<String> relationNames = ConcurrentHashMap.newKeySet();
    private volatile boolean hasTimestamp;
    private volatile boolean hasLocks;
    private volatile List<Runnable> closeActions = List.of();
    private volatile List<Span> usedSpans = List.of(Span.USER);
    private final long startNanos = clock.getMonotonicNanos();
    private final Set<Dependencies> statements = ConcurrentHashMap.newKeySet();
    private volatile @Nullable KvTransaction transaction;

    /** When {@link #releaseOutdatedLocks} first found it behind a rewrite of its tables. */
    private volatile @Nullable Long outdatedNanos;

    private Registration(
        StoredCatalog schema, boolean readOnly, @Nullable BooleanSupplier sessionSignal) {
      this.sessionSignal = sessionSignal;
      this.schema = schema;
      this.readOnly = readOnly;
    }

    /** Returns the catalog that the transaction must use. */
    public StoredCatalog getSchema() {
      return schema;
    }

    /** Declares that the transaction uses only {@code spans}; other tables' rewrites ignore it. */
    public void restrictToSpans(List<Span> spans) {
      usedSpans = spans;
    }

    /** Declares that the transaction has its snapshot, so later fences spare it. */
    public void recordTimestamp() {
      hasTimestamp = true;
    }

    /**
     * Like {@link #recordTimestamp()}, for a snapshot at {@code timestamp} that must outlast any
     * schema change.
     *
     * @return the catalog version that the snapshot needs, given the announced fences
     */
    public long protectSnapshot(long timestamp) {
      recordTimestamp();
      // An announcement that this call misses is answered with this timestamp.
      highestTimestamp.accumulateAndGet(timestamp, Math::max);
      AnnouncedFence fence = announcedFence;
      return fence != null
              && clock.getMonotonicNanos() < fence.expiryNanos()
              && overlapsAny(usedSpans, fence.spans())
          ? fence.version()
          : 0;
    }

    /** Declares that the transaction has moved to the catalog {@code newer}. */
    public void setSchema(StoredCatalog newer) {
      schema = newer;
      outdatedNanos = null;
    }

    /** Declares that the transaction no longer reads only a snapshot. */
    public void recordLocks() {
      hasLocks = true;
      hasTimestamp = false;
    }

    /** Declares that a statement of a read-write transaction names these tables or views. */
    public void recordRelations(Collection<String> names) {
      relationNames.addAll(names);
    }

    /** Declares that a statement with {@code dependencies} reads or writes rows in {@code user}. */
    public void recordStatement(Dependencies dependencies, KvTransaction user) {
      statements.add(dependencies);
      transaction = user;
    }

    private boolean mayHaveLocksIn(List<Span> spans) {
      return hasLocks
          && statements.stream()
              .flatMap(Dependencies::streamRelationNames)
              .flatMap(name -> schema.catalog().findTable(name).stream())
              .anyMatch(table -> overlapsAny(table.listSpans(), spans));
    }

    private boolean hasLockedOnlyOutside(List<Span> spans) {
      return hasLocks
          && relationNames.stream()
              .map(name -> schema.catalog().findTable(name))
              .allMatch(table -> table.isPresent() && !overlapsAny(table.get().listSpans(), spans));
    }

    private boolean mayReadSnapshotOf(List<Span> spans) {
      return !hasLocks
          && overlapsAny(usedSpans, spans)
          && overlapsAny(
              schema.catalog().tables().values().stream()
                  .flatMap(table -> table.listKeySpaces().stream())
                  .map(StorageKeys::createSpan)
                  .toList(),
              spans);
    }

    private boolean isCoveredBy(RewriteProtocol.CountTransactions request) {
      long version = schema.catalog().version();
      return version >= request.startVersion()
          && version < request.endVersion()
          && !(readOnly && hasTimestamp)
          && overlapsAny(usedSpans, request.spans());
    }

    private boolean isAffectedBy(RewriteProtocol.CountTransactions request) {
      return mayReadSnapshotOf(request.clearedSpans())
          || (isCoveredBy(request) && !hasTimestamp && !hasLockedOnlyOutside(request.spans()));
    }

    /** Runs {@code action} when the transaction ends. Only its own thread may call this. */
    public void addCloseAction(Runnable action) {
      closeActions = Stream.concat(closeActions.stream(), Stream.of(action)).toList();
    }

    /** Idempotent. */
    public void close() {
      closeActions.forEach(Runnable::run);
      registrations.remove(this);
    }
  }

  /**
   * The numbers of open transactions.
   *
   * @param affectedCount those that the fences could make fail
   * @param unrelatedCount writers that have so far named only other tables, or only read a snapshot
   */
  public record Counts(int affectedCount, int unrelatedCount) {
    static final Counts NONE = new Counts(0, 0);
  }

  private record AnnouncedFence(long version, List<Span> spans, long expiryNanos) {}

  /** A change that stalls for longer holds up only the statements that meet its fences. */
  private static final Duration ANNOUNCEMENT_LIFETIME = Duration.ofSeconds(3);

  /** A rewrite that still waits repeats its count well within this time. */
  private static final Duration DRAIN_LIFETIME = Duration.ofSeconds(3);

  private final Map<RewriteProtocol.CountTransactions, Long> drainExpiries =
      new ConcurrentHashMap<>();
  private final Clock clock;
  private final AtomicLong highestTimestamp = new AtomicLong();
  private volatile @Nullable AnnouncedFence announcedFence;

  private final CatalogCache cache;
  private final Set<Registration> registrations = ConcurrentHashMap.newKeySet();

  public OpenTransactions(CatalogCache cache, Clock clock) {
    this.clock = clock;
    this.cache = cache;
  }

  /**
   * Registers a transaction with the newest cached catalog. {@code sessionSignal} identifies its
   * session.
   */
  public Registration register(boolean readOnly, @Nullable BooleanSupplier sessionSignal) {
    Registration registration = new Registration(cache.getCurrent(), readOnly, sessionSignal);
    registrations.add(registration);
    // A count that has missed the registration ran after the cache had its version.
    registration.schema = cache.getCurrent();
    return registration;
  }

  public TransactionCounts recordAnnouncement(RewriteProtocol.AnnounceFence fence) {
    if (!fence.spans().isEmpty()) {
      announcedFence =
          new AnnouncedFence(
              fence.version(),
              fence.spans(),
              clock.getMonotonicNanos() + ANNOUNCEMENT_LIFETIME.toNanos());
    }
    return new TransactionCounts(Counts.NONE, highestTimestamp.get());
  }

  /** Counts the transactions that the fences of {@code request} could make fail. */
  public TransactionCounts countTransactions(RewriteProtocol.CountTransactions request) {
    int affectedCount = 0;
    int unrelatedCount = 0;
    for (Registration registration : registrations) {
      if (registration.isAffectedBy(request)) {
        affectedCount++;
      } else if (registration.isCoveredBy(request)) {
        unrelatedCount++;
      }
    }
    long nowNanos = clock.getMonotonicNanos();
    drainExpiries.values().removeIf(expiryNanos -> expiryNanos < nowNanos);
    if (affectedCount > 0) {
      drainExpiries.put(request, nowNanos + DRAIN_LIFETIME.toNanos());
    }
    return new TransactionCounts(new Counts(affectedCount, unrelatedCount), highestTimestamp.get());
  }

  /** Counts the transactions that {@code request} describes. */
  public TransactionCounts countWriters(RewriteProtocol.CountWriters request) {
    long latestStartNanos = clock.getMonotonicNanos() - request.minAgeNanos();
    long count =
        registrations.stream()
            .filter(entry -> entry.startNanos <= latestStartNanos)
            .filter(entry -> entry.mayHaveLocksIn(request.spans()))
            .count();
    return new TransactionCounts(new Counts((int) count, 0), 0);
  }

  /** Returns whether {@link #countWriters} counts {@code transaction} for {@code spans}. */
  public boolean isWriterOf(KvTransaction transaction, List<Span> spans) {
    return registrations.stream()
        .anyMatch(entry -> transaction.equals(entry.transaction) && entry.mayHaveLocksIn(spans));
  }

  /**
   * Takes the locks from the transactions on {@code spans} that repeated calls have found below
   * {@code version} for {@code timeout}. They are fenced by then, and would only block a backfill.
   */
  public void releaseOutdatedLocks(long version, List<Span> spans, Duration timeout) {
    long nowNanos = clock.getMonotonicNanos();
    for (Registration entry : registrations) {
      KvTransaction transaction = entry.transaction;
      if (transaction != null
          && entry.schema.catalog().version() < version
          && entry.mayHaveLocksIn(spans)) {
        long sinceNanos = Objects.requireNonNullElse(entry.outdatedNanos, nowNanos);
        entry.outdatedNanos = sinceNanos;
        if (nowNanos - sinceNanos >= timeout.toNanos()) {
          transaction.abandonLocks(spans, "it has outlasted the wait of an online schema change");
        }
      }
    }
  }

  /**
   * Passes the signal of each session for whose transaction a rewrite waits, with the catalog
   * version of the rewrite's phase.
   */
  public void visitBlockers(ObjLongConsumer<BooleanSupplier> visitor) {
    long nowNanos = clock.getMonotonicNanos();
    drainExpiries.forEach(
        (request, expiryNanos) -> {
          for (Registration registration : registrations) {
            if (nowNanos <= expiryNanos
                && registration.sessionSignal != null
                && registration.isAffectedBy(request)) {
              visitor.accept(registration.sessionSignal, request.endVersion());
            }
          }
        });
  }

  private static boolean overlapsAny(List<Span> first, List<Span> second) {
    return first.stream().anyMatch(span -> second.stream().anyMatch(span::overlaps));
  }
}
