package dev.muro.schema.store;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CatalogValidator;
import dev.muro.catalog.CheckConstraint;
import dev.muro.catalog.DataRemoval;
import dev.muro.catalog.GeneratedColumns;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.access.AccessControl;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.CancellationScope;
import dev.muro.common.ClusterFeature;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDirectory;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.Transactions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and changes the catalog in the system group, and keeps the node's cache current. All
 * methods block.
 *
 * <p>A change locks the catalog, fences the affected groups with the next version, and only then
 * commits. So no node can use a version before its predecessor is rejected where that matters. If
 * the change dies between fence and commit, the first request that the fence rejects commits that
 * version with the old content. So does the next change that may keep the lock.
 */
public final class CatalogStore {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogStore.class);

  private static final List<ReadRequest> CATALOG_READ =
      List.of(new ReadRequest.Get(SystemKeys.CATALOG));

  /**
   * The catalog is written before its commit has a timestamp. The fence and the commit take less.
   */
  private static final long COMMIT_MARGIN_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final KvClient client;
  private final CatalogCache cache;
  private final ClusterTopology topology;
  private final Transport transport;

  private final SingleFlight versionFetch;
  private final GroupDirectory directory;
  private final Executor executor;

  private record EncodedCatalog(Bytes value, StoredCatalog catalog) {}

  /** What this node last wrote, which the next change of a migration need not decode. */
  private volatile @Nullable EncodedCatalog lastWritten;

  /** This node receives its own announcement too. */
  private volatile Bytes lastAnnouncement = Bytes.EMPTY;

  /** Completes once the cache has the last announcement that has arrived. */
  private volatile CompletableFuture<Void> lastAdoption = CompletableFuture.completedFuture(null);

  /** The highest version whose fences this node has heard of. */
  private final AtomicLong highestFencedVersion = new AtomicLong();

  /** A {@code transaction} that waits for the catalog's lock to commit {@code version}. */
  private record VersionCommit(long version, KvTransaction transaction) {}

  private volatile @Nullable VersionCommit versionCommit;

  /** Creates a store that applies other nodes' announcements on threads of {@code executor}. */
  public CatalogStore(
      KvClient client,
      CatalogCache cache,
      ClusterTopology topology,
      Transport transport,
      GroupDirectory directory,
      Executor executor) {
    this.directory = directory;
    this.executor = executor;
    this.client = client.withoutSampling();
    versionFetch = new SingleFlight(client::applyDeadline);
    this.cache = cache;
    this.topology = topology;
    this.transport = transport;

    client.observeTimestamp(cache.getCurrent().minimumTimestamp());
    transport.register(
        Service.CATALOG,
        (_, _, message) -> {
          if (!message.equals(lastAnnouncement)) {
            CompletableFuture<Void> adoption = new CompletableFuture<>();
            CompletableFuture<Void> previous = lastAdoption;
            lastAdoption = adoption;
            // In order, since a delta needs the version before it.
            Futures.logFailure(
                previous.thenRunAsync(() -> adoptAnnouncement(message, adoption), executor));
          }
        });
  }

  public CatalogCache getCache() {
    return cache;
  }

  /**
   * Brings the cache up to the newest committed version, and returns the timestamp of that read.
   */
  public long refreshCache() {

    Transactions.Committed<Optional<Bytes>> versionRead = readFresh(SystemKeys.CATALOG_VERSION);
    Bytes version = versionRead.value().orElse(null);
    if (version != null && new BytesReader(version).readLong() > cache.getCatalog().version()) {
      Transactions.Committed<Optional<Bytes>> read = readFresh(SystemKeys.CATALOG);
      adoptCatalog(
          decodeCatalog(read.value().orElse(null)).raiseMinimumTimestamp(read.timestamp()));
    }

    return versionRead.timestamp();
  }

  /** Returns an upper bound for the timestamp of a schema change that is about to commit. */
  public long estimateCommitTimestamp() {
    return refreshCache() + COMMIT_MARGIN_NANOS;
  }

  /** Adds a {@link DataRemoval} for each of {@code descriptions}. */
  public Catalog recordRemovals(Catalog catalog, List<String> descriptions) {
    return DataRemoval.recordRemovals(catalog, descriptions, this::estimateCommitTimestamp);
  }

  /**
   * Returns {@code after} with the allowed sites that {@code droppedSpans} have in {@code before}.
   * They apply until the spans are cleared.
   */
  public Catalog retainConstraints(Catalog before, Catalog after, List<Span> droppedSpans) {
    return !droppedSpans.isEmpty()
        ? KeySpacePlacement.retainConstraints(before, after, droppedSpans)
        : after;
  }

  /** Removes the {@link KeySpacePlacement}s of {@code clearedSpans} that the cache has. */
  public void removeConstraints(List<Span> clearedSpans, Consumer<KvTransaction> guard) {
    if (KeySpacePlacement.isStoredFor(cache.getCatalog(), clearedSpans)) {
      changeCatalogAndKeys(
          (stored, transaction) -> {
            guard.accept(transaction);
            return stored.withCatalog(
                KeySpacePlacement.removeFrom(stored.catalog(), clearedSpans).incrementVersion());
          });
    }
  }

  /** Records that a change has begun to fence with {@code version}. Does not block. */
  public void recordFence(long version) {
    highestFencedVersion.accumulateAndGet(version, Math::max);
  }

  /** Returns whether a change that held the lock on {@code locked} has failed after its fences. */
  public boolean hasAbandonedFence(StoredCatalog locked) {
    return highestFencedVersion.get() == locked.catalog().version() + 1;
  }

  /** Brings the cache up to {@code fencedVersion}, which a group's fence demands. */
  public void awaitVersion(long fencedVersion) {
    recordFence(fencedVersion);
    // A fence rejects all sessions at once. Each would hold the catalog's lock for a round trip.
    while (cache.getCatalog().version() < fencedVersion) {
      versionFetch.runOrJoin(() -> fetchVersion(fencedVersion));
    }
  }

  /** Starts to commit the abandoned {@code version}, sooner than {@link AbandonedFences} would. */
  public void startVersionCommit(long version) {
    executor.execute(
        () -> {
          try {
            awaitVersion(version);
          } catch (MuroException e) {
            LOG.info("the fenced version {} is committed later: {}", version, e.getMessage());
          }
        });
  }

  private void adoptAnnouncement(Bytes message, CompletableFuture<Void> adoption) {
    try {
      CatalogDelta delta = CatalogDelta.tryDecode(message);
      StoredCatalog announced =
          delta == null ? StoredCatalog.decode(message) : delta.applyTo(cache.getCatalog());
      // A node that has missed a version reads the catalog at the next renewal of its lease.
      if (announced != null) {
        adoptCatalog(announced);
      } else {
        LOG.debug("an announced change does not apply to version {}", cache.getCatalog().version());
      }
    } finally {
      adoption.complete(null);
    }
  }

  private void fetchVersion(long fencedVersion) {
    // A change asks all nodes for its version right after announcing it. They would all read it.
    Futures.await(lastAdoption.copy());
    if (cache.getCatalog().version() < fencedVersion) {
      refreshCache();
    }
    while (cache.getCatalog().version() < fencedVersion) {
      advanceVersion(fencedVersion);
    }
  }

  private void advanceVersion(long fencedVersion) {
    try {
      changeCatalogAndKeys(
          attempt -> {
            versionCommit = new VersionCommit(fencedVersion, attempt);
            cancelNeedlessVersionCommit();
          },
          (stored, _) ->
              stored.catalog().version() < fencedVersion
                  ? stored.withCatalog(stored.catalog().incrementVersion())
                  : stored);
    } catch (MuroException e) {
      if (cache.getCatalog().version() < fencedVersion) {
        throw toNotApplied(e, "the catalog to obtain version " + fencedVersion);
      }
      CancellationScope.checkCancellation();
    } finally {
      versionCommit = null;
    }
  }

  /** Once another has committed the version, the lock can pass to a change that stays open. */
  private void cancelNeedlessVersionCommit() {
    VersionCommit waiting = versionCommit;
    if (waiting != null && waiting.version() <= cache.getCatalog().version()) {
      waiting.transaction().rollback();
    }
  }

  /** Applies {@code operation}, which may run more than once, to the newest catalog. */
  public StoredCatalog changeCatalog(Function<StoredCatalog, StoredCatalog> operation) {
    return changeCatalogAndKeys((stored, _) -> operation.apply(stored));
  }

  /** As {@link #changeCatalog}; {@code operation} can write system keys in the same transaction. */
  public StoredCatalog changeCatalogAndKeys(
      BiFunction<StoredCatalog, KvTransaction, StoredCatalog> operation) {
    return changeCatalogAndKeys(_ -> {}, operation);
  }

  private StoredCatalog changeCatalogAndKeys(
      Consumer<KvTransaction> attemptListener,
      BiFunction<StoredCatalog, KvTransaction, StoredCatalog> operation) {
    Transactions.Committed<StoredCatalog> committed =
        Transactions.runWithRetries(
            client,
            KvClient.ANY_SCHEMA_VERSION,
            attempt -> {
              attemptListener.accept(attempt);
              StoredCatalog previous = lockCatalog(attempt);
              StoredCatalog changed = operation.apply(previous, attempt);
              if (changed.catalog().version() > previous.catalog().version()) {
                writeCatalog(attempt, changed);
              } else {
                requireMajority(attempt, previous);
              }
              return changed;
            });
    announceCatalog(committed.value(), committed.timestamp());
    return committed.value();
  }

  /** Reads the catalog's version in {@code transaction}, which orders that before changes. */
  public long readVersion(KvTransaction transaction) {
    Bytes version =
        Futures.await(transaction.read(List.of(new ReadRequest.Get(SystemKeys.CATALOG_VERSION))))
            .getFirst()
            .getValue();
    return version == null ? Catalog.EMPTY.version() : new BytesReader(version).readLong();
  }

  /** Returns the newest catalog, which {@code transaction} then holds exclusively. */
  public StoredCatalog lockCatalog(KvTransaction transaction) {
    return lockCatalog(transaction, ReadMode.DEFAULT);
  }

  /** As above, with a lock in {@code mode}. */
  public StoredCatalog lockCatalog(KvTransaction transaction, ReadMode mode) {
    Bytes value = Futures.await(transaction.read(CATALOG_READ, true, mode)).getFirst().getValue();
    EncodedCatalog written = lastWritten;
    return written != null && written.value().equals(value)
        ? written.catalog()
        : decodeCatalog(value);
  }

  /**
   * Makes a change that changes nothing commit an entry too, so that no cut-off site confirms it.
   */
  public void requireMajority(KvTransaction transaction, StoredCatalog locked) {
    writeVersion(transaction, locked.catalog().version());
  }

  private static void writeVersion(KvTransaction transaction, long version) {
    transaction.put(SystemKeys.CATALOG_VERSION, new BytesWriter().writeLong(version).toBytes());
  }

  /**
   * Replaces the catalog that {@code transaction} has locked, unless {@code changed} is invalid.
   */
  public void writeCatalog(KvTransaction transaction, StoredCatalog changed) {
    CatalogValidator.checkChange(() -> lockCatalog(transaction).catalog(), changed.catalog());
    if (!topology.isActive(ClusterFeature.INCLUDED_COLUMNS)
        && changed.catalog().tables().values().stream()
            .flatMap(table -> table.listStoredIndexes().stream())
            .anyMatch(index -> !index.listStoredColumns().isEmpty())) {
      topology.requireActive(ClusterFeature.INCLUDED_COLUMNS);
    }
    if (AccessControl.of(changed.catalog()).roles().values().stream()
        .anyMatch(role -> role.priority() != null)) {
      topology.requireActive(ClusterFeature.ROLE_PRIORITIES);
    }
    if (!topology.isActive(ClusterFeature.GENERATED_COLUMNS)
        && changed.catalog().tables().values().stream()
            .anyMatch(table -> !GeneratedColumns.listColumns(table).isEmpty())) {
      topology.requireActive(ClusterFeature.GENERATED_COLUMNS);
    }
    if (!topology.isActive(ClusterFeature.CHECK_ROUTINES)
        && changed.catalog().tables().values().stream().anyMatch(CheckConstraint::callsRoutine)) {
      topology.requireActive(ClusterFeature.CHECK_ROUTINES);
    }
    if (!changed.catalog().listObjects(SchemaObject.Replication.class).isEmpty()) {
      topology.requireActive(ClusterFeature.LOGICAL_REPLICATION);
    }
    Bytes value = changed.encode();
    lastWritten = new EncodedCatalog(value, changed);
    transaction.put(SystemKeys.CATALOG, value);
    writeVersion(transaction, changed.catalog().version());
  }

  /** Gives {@code committed} to all nodes, unless this one already has it. */
  public void announceCatalog(StoredCatalog committed, long commitTimestamp) {
    Catalog previous = cache.getCatalog();
    if (committed.catalog().version() > previous.version()) {
      StoredCatalog announced = committed.raiseMinimumTimestamp(commitTimestamp);
      adoptCatalog(announced);
      if (getNodeCount() > 1) {
        CatalogDelta delta =
            topology.isActive(ClusterFeature.CATALOG_DELTAS)
                ? CatalogDelta.compute(previous, announced)
                : null;
        Bytes message = delta == null ? announced.encode() : delta.encode();
        lastAnnouncement = message;
        transport.sendToAll(topology.getNodeIds(), Service.CATALOG, TrafficClass.QUERY, message);
      }
    }
  }

  /** Fences spare older snapshots, so a transaction must commit above the catalog that it uses. */
  private void adoptCatalog(StoredCatalog committed) {
    client.observeTimestamp(committed.minimumTimestamp());
    cache.offerCatalog(committed);
    cancelNeedlessVersionCommit();
  }

  public ClusterTopology getTopology() {
    return topology;
  }

  public int getNodeCount() {
    return topology.getNodeIds().size();
  }

  public KvClient getClient() {
    return client;
  }

  /**
   * Returns the first of {@code count} consecutive key spaces that no other call returns. They are
   * cleared unless the catalog of {@code version} uses them; without one, they are not cleared.
   */
  public int reserveKeySpaces(int count, @Nullable Long version) {
    try {
      return Transactions.runWithRetries(
              client,
              KvClient.ANY_SCHEMA_VERSION,
              transaction -> {
                int firstId = advanceReservedKeySpaces(transaction, count);
                if (version == null) {
                  return firstId;
                }
                List<Span> spans =
                    IntStream.range(firstId, firstId + count)
                        .mapToObj(StorageKeys::createSpan)
                        .toList();
                transaction.put(
                    SystemKeys.createReservationKey(version, firstId),
                    DroppedSpanCollector.DroppedSpans.CODEC.encode(
                        new DroppedSpanCollector.DroppedSpans(version, spans)));
                return firstId;
              })
          .value();
    } catch (MuroException e) {
      throw toNotApplied(e, "the catalog to reserve key spaces");
    }
  }

  /** Returns the first of {@code count} key spaces that {@code transaction} takes. */
  private static int advanceReservedKeySpaces(KvTransaction transaction, int count) {
    List<ReadRequest> request = List.of(new ReadRequest.Get(SystemKeys.RESERVED_KEY_SPACES));
    Bytes stored = Futures.await(transaction.readForUpdate(request)).getFirst().getValue();
    int firstId =
        stored == null ? Catalog.FIRST_RESERVED_KEY_SPACE : new BytesReader(stored).readInt();
    if (count > SequenceDescriptor.FIRST_KEY_SPACE - firstId) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "the cluster has reserved all of its key spaces");
    }
    transaction.put(
        SystemKeys.RESERVED_KEY_SPACES,
        new BytesWriter().writeInt(Math.addExact(firstId, count)).toBytes());
    return firstId;
  }

  /**
   * Replaces the 40003 of a commit that is not the client's, whose own statement then has no
   * effect.
   */
  public static MuroException toNotApplied(MuroException error, String subject) {
    return error.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN
        ? new MuroException(
            SqlState.CANNOT_CONNECT_NOW, "cannot reach a majority for " + subject, error)
        : error;
  }

  /**
   * Returns whether this node has connections to a majority of the system group. Does not block.
   */
  public boolean reachesSystemGroup() {
    return reachesMajorities(Span.ofKey(SystemKeys.CATALOG));
  }

  /** The same for all groups of {@code span}. */
  public boolean reachesMajorities(Span span) {
    return directory.getLayout().partitionSpan(span).stream()
        .map(segment -> segment.route().descriptor().voters())
        .allMatch(
            voters -> voters.stream().filter(transport::isReachable).count() > voters.size() / 2);
  }

  /** Fails with 57P03 unless the system group can commit. */
  public void checkSystemGroupWritable() {
    checkWritable(List.of(Span.ofKey(SystemKeys.CATALOG)));
  }

  /** Fails with 57P03 unless every group of {@code spans} can commit. */
  public void checkWritable(List<Span> spans) {
    Futures.await(client.checkWritable(spans, client.begin(KvClient.ANY_SCHEMA_VERSION, null)));
  }

  public Transactions.Committed<Optional<Bytes>> readFresh(Bytes key) {
    Transactions.Committed<ReadResult> read = readFresh(new ReadRequest.Get(key));
    return new Transactions.Committed<>(
        Optional.ofNullable(read.value().getValue()), read.timestamp());
  }

  Transactions.Committed<ReadResult> readFresh(ReadRequest request) {
    try (KvSnapshot snapshot = client.beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
      ReadResult result = Futures.await(snapshot.read(List.of(request))).getFirst();
      return new Transactions.Committed<>(result, snapshot.getTimestamp());
    }
  }

  /** Returns the catalog as of {@code fresh}, which covers the system keys. */
  public StoredCatalog readCatalogAt(KvSnapshot fresh) {
    fresh.requireConfirmed(List.of(Span.ofKey(SystemKeys.CATALOG)));
    try (KvSnapshot snapshot =
        client.openSnapshotAt(KvClient.ANY_SCHEMA_VERSION, fresh.getTimestamp())) {
      return decodeCatalog(Futures.await(snapshot.read(CATALOG_READ)).getFirst().getValue());
    }
  }

  /** Commits {@code writes}, which may run more than once, without locking the catalog. */
  public void writeSystemKeys(Consumer<KvTransaction> writes) {
    Transactions.runWithRetries(
        client,
        KvClient.ANY_SCHEMA_VERSION,
        transaction -> {
          writes.accept(transaction);
          return true;
        });
  }

  private static StoredCatalog decodeCatalog(@Nullable Bytes value) {
    return value == null ? StoredCatalog.EMPTY : StoredCatalog.decode(value);
  }

  /** Like {@link #awaitVersion}, but returns false if the system group is unavailable. */
  public boolean tryAwaitVersion(long version) {
    try {
      awaitVersion(version);
      return true;
    } catch (MuroException e) {
      if (e.getSqlState() != SqlState.CANNOT_CONNECT_NOW) {
        throw e;
      }
      return false;
    }
  }
}
