package dev.muro.server.schema;

import dev.muro.common.Span;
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

    /** Idempotent. */
    public void close() {
      registrations.remove(this);
    }
  }

  /** The numbers of open transactions. */
  record Counts(int readWriteCount, int readOnlyCount) {
    static final Counts NONE = new Counts(0, 0);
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

  /**
   * Counts the transactions that may use {@code spans}, with a version in [{@code startVersion},
   * {@code endVersion}).
   */
  Counts countTransactions(long startVersion, long endVersion, List<Span> spans) {
    int readWriteCount = 0;
    int readOnlyCount = 0;
    for (Registration registration : registrations) {
      long version = registration.schema.catalog().version();
      if (version >= startVersion
          && version < endVersion
          && registration.usedSpans.stream()
              .anyMatch(used -> spans.stream().anyMatch(used::overlaps))) {
        readWriteCount += registration.readOnly ? 0 : 1;
        readOnlyCount += registration.readOnly ? 1 : 0;
      }
    }
    return new Counts(readWriteCount, readOnlyCount);
  }
}
