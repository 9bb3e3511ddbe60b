package dev.muro.engine.feed;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Publication;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.schema.store.SystemKeys;
import dev.muro.types.Lsns;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the transactions of some publications in rounds of timestamps. Timestamps are the serial
 * order, so the changes up to any of them lead to a snapshot. Not thread-safe.
 *
 * <p>A round first reads the versions of the catalog, and is cut wherever a published table
 * changes. Each part reads the form of the tables that a snapshot would, so it sees no rewrite's
 * copies.
 */
public final class ChangeCollector {
  /** A consumer that is far behind gets ranges from this length on, each of which costs a scan. */
  private static final long INITIAL_RANGE_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The next range is shorter after more spilled runs, and longer after a quarter of them. */
  private static final int MAX_RUN_COUNT = 64;

  private final FeedContext context;
  private final HistoryFetcher fetcher;
  private final List<String> publicationNames;
  private final long sorterBytes;
  private long timestamp;
  private long rangeNanos = INITIAL_RANGE_NANOS;
  private int spilledRunCount;

  /** From the schema at {@link #timestamp} to itself; null before the first round. */
  private @Nullable SchemaTransition current;

  ChangeCollector(
      FeedContext context,
      HistoryFetcher fetcher,
      List<String> publicationNames,
      long afterTimestamp,
      long sorterBytes) {
    this.context = context;
    this.fetcher = fetcher;
    this.publicationNames = publicationNames;
    this.sorterBytes = sorterBytes;
    timestamp = afterTimestamp;
  }

  /** Returns the timestamp up to which the sinks have received every transaction. */
  public long getTimestamp() {
    return timestamp;
  }

  /**
   * Passes the next transactions to {@code sink}, and returns whether it has reached the time of
   * the call. It waits for unavailable groups. After 57P03 it can be called again.
   *
   * @throws SnapshotTooOldException if versions that it needs were collected
   */
  public boolean collectRound(ChangeSink sink) {
    long clockTimestamp = Futures.await(context.changes().readClock());
    long end = timestamp + Math.min(rangeNanos, clockTimestamp - timestamp);
    if (end <= timestamp) {
      return true;
    }
    spilledRunCount = 0;
    long lengthNanos = end - timestamp;
    try {
      collectUpTo(end, sink);
    } catch (HistoryFetcher.RangeTooLongException _) {
      rangeNanos = Math.max(1, lengthNanos / 4);
      return false;
    }
    if (spilledRunCount > MAX_RUN_COUNT) {
      rangeNanos = Math.max(1, lengthNanos / 2);
    } else if (spilledRunCount < MAX_RUN_COUNT / 4 && end < clockTimestamp) {
      rangeNanos = 2 * lengthNanos;
    }
    return end == clockTimestamp;
  }

  private void collectUpTo(long end, ChangeSink sink) {
    List<ValueHistory> catalogs = new ArrayList<>(1);
    fetcher.visitHistories(
        List.of(Span.ofKey(SystemKeys.CATALOG_VERSION)),
        new TimestampRange(timestamp, end),
        true,
        catalogs::addAll);
    ValueHistory versions =
        catalogs.isEmpty() ? new ValueHistory(Bytes.EMPTY, null, List.of()) : catalogs.getFirst();
    SchemaTransition steady = current;
    if (steady == null) {
      PublishedSchema initial = readSchema(versions.initialValue(), timestamp, Catalog.EMPTY);
      steady = new SchemaTransition(initial, initial);
      current = steady;
    }
    // A version that changes no published table still precedes the next one.
    PublishedSchema schema = steady.getSchema();
    for (ValueHistory.Version version : versions.versions()) {
      if (FeedContext.decodeCatalogVersion(version.value()) == schema.getCatalog().version()) {
        continue;
      }
      PublishedSchema next = readSchema(version.value(), version.timestamp(), schema.getCatalog());
      if (!next.isEquivalentTo(schema)) {
        collectRange(steady, version.timestamp() - 1, sink);
        current = new SchemaTransition(schema, schema);
        collectRange(new SchemaTransition(schema, next), version.timestamp(), sink);
        steady = new SchemaTransition(next, next);
        current = steady;
      }
      schema = next;
    }
    collectRange(steady, end, sink);
    if (!schema.equals(steady.getSchema())) {
      current = new SchemaTransition(schema, schema);
    }
  }

  private void collectRange(SchemaTransition transition, long end, ChangeSink sink) {
    if (end == timestamp) {
      return;
    }

    try (TransactionBuilder builder =
        new TransactionBuilder(
            context.memoryPool(), sorterBytes, transition.getSchema().getTargets())) {
      new RowAssembler(fetcher, new TimestampRange(timestamp, end), builder::addImage)
          .collectChanges(transition.getSources());
      spilledRunCount += builder.getSpilledRunCount();
      builder.sendTransactions(sink, transition.listTruncatedRelations(), end);
    }
    timestamp = end;
  }

  private PublishedSchema readSchema(
      @Nullable Bytes version, long versionTimestamp, Catalog previous) {
    Catalog catalog =
        context.readCatalog(FeedContext.decodeCatalogVersion(version), versionTimestamp).catalog();
    if (catalog.nextKeySpaceId() == Catalog.RESTORING_KEY_SPACE) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a restore has replaced the database after the position of the replication slot");
    }
    for (String name : publicationNames) {
      if (Publication.find(catalog, name).isEmpty()
          && (Publication.find(previous, name).isPresent() || !isCreatedLater(name, catalog))) {
        throw new MuroException(
            SqlState.UNDEFINED_OBJECT,
            "publication \"%s\" does not exist at position %s"
                .formatted(name, Lsns.format(Lsns.getEndLsn(versionTimestamp))));
      }
    }
    return new PublishedSchema(catalog, publicationNames);
  }

  /**
   * Returns whether the publication {@code name} exists now, and cannot be one of {@code catalog}
   * under a new name. It then has no earlier changes, so a subscriber can add it to a slot that
   * lags.
   */
  private boolean isCreatedLater(String name, Catalog catalog) {
    context.catalogs().refreshCache();
    Catalog newest = context.catalogs().getCache().getCatalog();
    return Stream.concat(
            Stream.of(name), catalog.listObjects(Publication.class).stream().map(Publication::name))
        .allMatch(each -> Publication.find(newest, each).isPresent());
  }
}
