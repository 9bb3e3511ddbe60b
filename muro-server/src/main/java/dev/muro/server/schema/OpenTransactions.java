package dev.muro.server.schema;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Span;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The catalog versions of this node's transactions that can't be replayed unnoticed. A rewrite
 * waits for them before it fences their version. Thread-safe.
 */
public final class OpenTransactions {
  /** One transaction's entry. */
  public final class Registration {
    private final boolean readOnly;
    private volatile StoredCatalog schema;
    private final Set<String> relationNames = ConcurrentHashMap.newKeySet();
    private volatile boolean hasTimestamp;
    private volatile boolean hasLocks;
    private volatile List<Span> usedSpans = List.of(Span.USER);

    private Registration(StoredCatalog schema, boolean readOnly) {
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

    /** Declares that a read-only transaction has its timestamp, so later fences spare it. */
    public void recordTimestamp() {
      hasTimestamp = true;
    }

    /** Declares that the transaction no longer reads only a snapshot. */
    public void recordLocks() {
      hasLocks = true;
    }

    /** Declares that a statement of a read-write transaction names these tables or views. */
    public void recordRelations(Collection<String> names) {
      relationNames.addAll(names);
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

    /** Idempotent. */
    public void close() {
      registrations.remove(this);
    }
  }

  /**
   * The numbers of open transactions.
   *
   * @param unrelatedCount writers that have so far named only other tables
   */
  record Counts(int readWriteCount, int readOnlyCount, int unrelatedCount) {
    static final Counts NONE = new Counts(0, 0, 0);
  }

  private final CatalogCache cache;
  private final Set<Registration> registrations = ConcurrentHashMap.newKeySet();

  OpenTransactions(CatalogCache cache) {
    this.cache = cache;
  }

  /** Registers a transaction with the newest cached catalog. */
  public Registration register(boolean readOnly) {
    Registration registration = new Registration(cache.getCurrent(), readOnly);
    registrations.add(registration);
    // A count that has missed the registration ran after the cache had its version.
    registration.schema = cache.getCurrent();
    return registration;
  }

  /** Counts the transactions that the fences of {@code request} could make fail. */
  Counts countTransactions(RewriteProtocol.CountTransactions request) {
    int readWriteCount = 0;
    int readOnlyCount = 0;
    int unrelatedCount = 0;
    for (Registration registration : registrations) {
      long version = registration.schema.catalog().version();
      if (registration.mayReadSnapshotOf(request.clearedSpans())) {
        readOnlyCount++;
      } else if (version >= request.startVersion()
          && version < request.endVersion()
          && !registration.hasTimestamp
          && overlapsAny(registration.usedSpans, request.spans())) {
        if (registration.readOnly) {
          readOnlyCount++;
        } else if (registration.hasLockedOnlyOutside(request.spans())) {
          unrelatedCount++;
        } else {
          readWriteCount++;
        }
      }
    }
    return new Counts(readWriteCount, readOnlyCount, unrelatedCount);
  }

  private static boolean overlapsAny(List<Span> first, List<Span> second) {
    return first.stream().anyMatch(span -> second.stream().anyMatch(span::overlaps));
  }
}
