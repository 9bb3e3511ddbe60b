package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.backup.ArchivedState;
import dev.muro.backup.BackupService;
import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.RestoreChain;
import dev.muro.catalog.Catalog;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Membership;
import dev.muro.common.MuroException;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobState;
import dev.muro.simenv.Simulation;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.table.read.TableCursor;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A simulated cluster that appends rows to a table, and compares its backups with their times. */
final class ArchivedCluster {
  private static final Duration CLOCK_TOLERANCE = Duration.ofMillis(500);

  /** The insertion of row {@code id}, which may have been applied even without an {@code end}. */
  private record Insertion(int id, Instant start, @Nullable Instant end) {}

  private final SqlCluster cluster;
  private final long clusterId;
  private final List<Insertion> insertions = new ArrayList<>();

  /** Starts three sites of one node. */
  ArchivedCluster(long seed, long clusterId) {
    this.clusterId = clusterId;
    cluster =
        new SqlCluster(
            seed,
            StagingLimits.DEFAULT,
            new ClusterTopology(
                Membership.createInitial(
                    clusterId,
                    Membership.NEWEST_VERSION,
                    ClusterTopology.createUniform(3, 1).getNodes())));
  }

  SqlCluster getCluster() {
    return cluster;
  }

  long getClusterId() {
    return clusterId;
  }

  Instant getTime() {
    return Instant.EPOCH.plusNanos(
        cluster.getSimulation().getNode(cluster.getFirstNode().getId()).getClock().getWallNanos());
  }

  void createTable() {
    executeSql("CREATE TABLE payments (id int PRIMARY KEY, cluster_id bigint)");
  }

  void executeSql(String sql) {
    runTask(node -> SqlSession.runTransaction(node, false, sql));
  }

  <T> T runTask(Function<SqlNode, T> task) {
    return cluster.await(cluster.getFirstNode().submitTask(task));
  }

  CompletableFuture<Boolean> startCommand(SqlNode gateway, Consumer<BackupService> command) {
    return gateway.submitTask(
        node -> {
          command.accept(node.getData().backups());
          return true;
        });
  }

  void startArchive(BackupLocation location) {
    cluster.await(
        startCommand(cluster.getFirstNode(), backups -> backups.startArchive(location, Set.of())));
  }

  void takeSnapshot(BackupLocation location) {
    cluster.await(
        startCommand(cluster.getFirstNode(), backups -> backups.takeSnapshot(location, Set.of())));
  }

  CompletableFuture<?> startInsertion(SqlNode gateway) {
    Insertion pending = new Insertion(insertions.size(), getTime(), null);
    insertions.add(pending);
    String sql = "INSERT INTO payments VALUES (%d, %d)".formatted(pending.id(), clusterId);
    return gateway
        .submitTask(node -> SqlSession.runTransaction(node, false, sql))
        .thenRun(
            () ->
                insertions.set(
                    pending.id(), new Insertion(pending.id(), pending.start(), getTime())));
  }

  /** Inserts a row every two seconds. */
  void runInsertions(Duration duration) {
    for (Instant end = getTime().plus(duration); getTime().isBefore(end); ) {
      cluster.await(startInsertion(cluster.getFirstNode()));
      cluster.getSimulation().runFor(Duration.ofSeconds(2));
    }
  }

  /** Returns the newest archive job, as {@code muro.jobs} shows it. */
  JobRecord describeArchive() {
    return runTask(node -> node.getData().backups().describeJobs()).stream()
        .filter(job -> job.kind().equals("archive"))
        .toList()
        .getLast();
  }

  boolean isArchiveHealthy() {
    JobRecord job = describeArchive();
    return job.state() == JobState.RUNNING && job.progress().error() == null;
  }

  /** Checks both ends and the middle of each of this cluster's chains. */
  void checkListedTimes(BackupLocation location) {
    try (BackupRepository repository =
        new BackupRepository(location.withSourceCluster(clusterId))) {
      for (RestoreChain chain : repository.listChains()) {
        Instant first = chain.snapshot().getTime();
        Instant last = chain.getLast().getTime();
        for (Instant time :
            List.of(first, first.plus(Duration.between(first, last).dividedBy(2)), last)) {
          checkRestore(location.withSourceCluster(clusterId), time);
        }
      }
    }
  }

  /**
   * Checks the rows at {@code time}, or at the newest one if that is null, and returns that time.
   * Throws the {@link MuroException} of a refused restore.
   */
  Instant checkRestore(BackupLocation location, @Nullable Instant time) {
    RestoredRows restored = readRows(location, time, "payments");
    List<Integer> ids = new ArrayList<>();
    for (Object[] row : restored.rows()) {
      assertThat(row[1]).as("the cluster of a restored row").isEqualTo(clusterId);
      ids.add(((Number) row[0]).intValue());
    }
    for (Insertion insertion : insertions) {
      if (insertion.end() != null
          && insertion.end().plus(CLOCK_TOLERANCE).isBefore(restored.time())) {
        assertThat(ids).as("rows at %s", restored.time()).contains(insertion.id());
      } else if (insertion.start().minus(CLOCK_TOLERANCE).isAfter(restored.time())) {
        assertThat(ids).as("rows at %s", restored.time()).doesNotContain(insertion.id());
      }
    }
    return restored.time();
  }

  record RestoredRows(Instant time, List<Object[]> rows) {}

  static RestoredRows readRows(BackupLocation location, @Nullable Instant time, String tableName) {
    Simulation scratch = new Simulation(0, ClusterTopology.createUniform(1, 1));
    try (BackupRepository repository = new BackupRepository(location)) {
      ArchivedState state =
          new ArchivedState(
              repository, time, new MemoryStore(scratch.getNodes().getFirst().getDisk()));
      Catalog catalog = state.readCatalog();
      TableCursor cursor = state.extractTable(catalog, catalog.getTable(tableName));
      List<Object[]> rows = new ArrayList<>();
      for (List<TableCursor.Match> page; (page = cursor.readNext(1024)) != null; ) {
        page.forEach(match -> rows.add(match.getRow()));
      }
      return new RestoredRows(state.getTime(), rows);
    }
  }
}
