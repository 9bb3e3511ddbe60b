package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.InvalidIndexes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobState;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.schema.store.RecoveredSchema;
import dev.muro.table.delta.RowTransformer;
import dev.muro.txn.api.StagingLimits;
import dev.muro.txn.state.OfflineGroupState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Clients commit to two tables in different groups, and most voters of one group are lost. Each
 * acknowledged commit outside the reported window must remain in both.
 */
class LossWindowTest {
  /** The closed timestamp is logged about twice a second, and lags by the commits in flight. */
  private static final long MAX_WINDOW_NANOS = Duration.ofSeconds(2).toNanos();

  private SqlCluster cluster;

  /** The wall time at which each commit was acknowledged, by its identifier. */
  private final Map<Long, Long> acknowledgedNanos = new TreeMap<>();

  private long lastId;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 6);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void commitsOutsideTheWindowRemain(long seed) {
    cluster = new SqlCluster(seed, StagingLimits.DEFAULT, ClusterTopology.createUniform(5, 1));
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    createTable("damaged", 0, 1, 3);
    createTable("intact", 2, 3, 4);
    for (int count = 0; count < 8; count++) {
      cluster.startClient(Duration.ofMillis(20), this::commitToBothTables);
    }
    runForMillis(2000 + cluster.getRandom().nextInt(1000));
    long outageNanos = getWallNanos();
    List<NodeId> lostNodes = listNodes(seed % 2 == 0 ? new int[] {0, 1} : new int[] {0, 1, 2});

    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter(
            (source, destination, service, _) ->
                service == Service.RAFT
                    && listNodes(0, 1).contains(source)
                    && listNodes(3).contains(destination));
    runForMillis(cluster.getRandom().nextInt(1500));
    lostNodes.forEach(cluster::crashNode);
    runForMillis(cluster.getRandom().nextInt(5000));
    cluster.stopClients();

    RecoveredSchema schema = RecoveredSchema.decodeFrom(new SqlRecovery(cluster).recoverCluster());

    assertThat(schema.losses())
        .extracting(RecoveredSchema.RelationLoss::name)
        .containsExactly("damaged");
    assertThat(schema.sharers())
        .extracting(RecoveredSchema.Sharer::tableName)
        .containsExactly("intact");
    long closedTimestamp = schema.losses().getFirst().closedTimestamp();
    assertThat(closedTimestamp).isGreaterThan(outageNanos - MAX_WINDOW_NANOS);
    List<Long> safeIds =
        acknowledgedNanos.keySet().stream()
            .filter(id -> acknowledgedNanos.get(id) <= closedTimestamp)
            .toList();
    assertThat(listIds("damaged")).containsAll(safeIds);
    List<Long> intactIds = listIds("intact");
    assertThat(intactIds).containsAll(safeIds).containsAll(listIds("damaged"));
    assertThat(acknowledgedNanos.keySet().stream().filter(id -> !intactIds.contains(id)))
        .hasSizeLessThanOrEqualTo(schema.sharers().getFirst().undecidedCount());
  }

  /** The first command may have ended before its checks. */
  @Test
  void laterRecoveryKeepsTheChecksOfAnEarlierOne() {
    cluster = new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(6, 1));
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    createTable("damaged", 0, 1, 3);
    cluster.runStatement(0, "INSERT INTO damaged VALUES (1)");
    listNodes(0, 1).forEach(cluster::crashNode);
    RecoveredSchema first = RecoveredSchema.decodeFrom(new SqlRecovery(cluster).recoverCluster());
    assertThat(first.listAffectedNames()).contains("damaged");
    runForMillis(10_000);
    cluster.crashNode(listNodes(5).getFirst());

    RecoveredSchema second = RecoveredSchema.decodeFrom(new SqlRecovery(cluster).recoverCluster());

    assertThat(second.listAffectedNames()).isEmpty();
    assertThat(second.listCheckedNames()).contains("damaged");
  }

  @Test
  void indexNeedsReplacementOfARemovedAllowedSite() {
    cluster = new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(5, 1));
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    createTable("vault", 2, 3, 4);
    cluster.runStatement(0, "CALL muro.set_constraint('vault', 3, 'r02,r03,r04')");
    cluster.runStatement(0, "INSERT INTO vault VALUES (1)");
    recoverWithout(4);
    String creation = "CREATE INDEX ON vault ((id + 1))";

    assertThatThrownBy(() -> cluster.runStatement(0, creation))
        .hasMessageContaining("the cluster has 2 of them; name others with muro.set_constraint");

    cluster.runStatement(0, "CALL muro.set_constraint('vault', 3, 'r01,r02,r03')");
    cluster.runStatement(0, "CALL muro.resume_allocator()");
    runForMillis(60_000);
    cluster.runStatement(0, creation);
    assertThat(cluster.getFirstNode().getCatalog().getTable("vault").indexes())
        .extracting(IndexDescriptor::name)
        .containsExactly("vault_pkey", "vault_expr_idx");
  }

  @Test
  void restoreStartsAgainAfterARecovery(@TempDir Path directory) {
    importBackup(directory);
    listNodes(3, 4, 5).forEach(cluster::crashNode);

    new SqlRecovery(cluster).recoverCluster();

    waitForRestoredTable();
    assertThat(cluster.runStatement(0, "SELECT id FROM damaged").rows()).hasSize(2);
  }

  /** The last copy of the system group has the job as running. */
  @Test
  void finishedRestoreIsNotRepeatedAfterARecovery(@TempDir Path directory) {
    importBackup(directory);
    cluster.crashNode(listNodes(2).getFirst());
    waitForRestoredTable();
    cluster.runStatement(4, "INSERT INTO damaged VALUES (3)");

    recoverWithout(0, 1);

    runForMillis(60_000);
    assertThat(listIds("damaged")).containsExactly(1L, 2L, 3L);
    assertThat(listRestoreJobs()).extracting(JobRecord::state).containsExactly(JobState.FAILED);
  }

  /** The last copy of the system group has the cancelled job, and a cache the next one's mark. */
  @Test
  void cancelledRestoreIsNotRepeatedAfterARecovery(@TempDir Path directory) {
    importBackup(directory);
    cluster.crashNode(listNodes(2).getFirst());
    cluster.runStatement(0, "CALL muro.cancel_job(" + listRestoreJobs().getFirst().id() + ")");
    runForMillis(10_000);
    assertThat(listRestoreJobs()).extracting(JobRecord::state).containsExactly(JobState.CANCELLED);
    startImport(new BackupLocation(directory.toString(), Map.of()));

    recoverWithout(0, 1);

    runForMillis(60_000);
    assertThat(listRestoreJobs()).extracting(JobRecord::state).containsExactly(JobState.FAILED);
    assertThat(cluster.getFirstNode().getCatalog().tables()).isEmpty();
    cluster.runStatement(4, "CREATE TABLE damaged (id bigint PRIMARY KEY)");
    assertThat(listIds("damaged")).isEmpty();
  }

  /** The last copy of the system group precedes the batch's chunks, and the table has them all. */
  @Test
  void finishedBatchIsNotRepeatedAfterARecovery(@TempDir Path directory) {
    takeBackup(directory);
    String call =
        "CALL muro.run_batch('%s', 'SELECT id FROM damaged WHERE id IN (1, 2, 11, 12)', 'UPDATE damaged SET id = id + 10 WHERE id = ANY ($1)')";
    // The batch's query waits for the table's sites.
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter((_, destination, _, _) -> listNodes(3, 4, 5).contains(destination));
    CompletableFuture<?> batch =
        cluster.submitTask(0, node -> SqlSession.runTransaction(node, false, call.formatted("a")));
    runForMillis(1500);
    cluster.crashNode(listNodes(2).getFirst());
    cluster.getSimulation().getNetwork().setMessageFilter((_, _, _, _) -> false);
    cluster.await(batch);

    recoverWithout(0, 1);

    runForMillis(60_000);
    assertThat(listIds("damaged")).containsExactly(11L, 12L);
    assertThat(listJobs("batch")).extracting(JobRecord::state).containsExactly(JobState.FAILED);
    cluster.runStatement(4, call.formatted("b"));
    assertThat(listIds("damaged")).containsExactly(21L, 22L);
  }

  @ParameterizedTest
  @CsvSource({"before, true", "during, true", "after, false"})
  void restoreInTheSystemGroupsWindowIsReported(
      String crashTime, boolean isReported, @TempDir Path directory) {
    BackupLocation location = takeBackup(directory);
    cluster.runStatement(0, "DROP TABLE damaged");
    Map<String, Runnable> steps = new LinkedHashMap<>();
    steps.put("before", () -> startImport(location));
    steps.put("during", this::waitForRestoredTable);
    steps.put("after", () -> runForMillis(15_000));
    steps.forEach(
        (time, step) -> {
          if (time.equals(crashTime)) {
            runForMillis(time.equals("after") ? 3000 : 0);
            cluster.crashNode(listNodes(2).getFirst());
          }
          step.run();
        });

    assertThat(recoverWithout(0, 1).lacksRestoredBatches()).isEqualTo(isReported);
  }

  /** The only copy of the system group lacks the job, and another node's cache has its mark. */
  @Test
  void restoreWhoseJobIsLostIsUndone(@TempDir Path directory) {
    BackupLocation location = takeBackup(directory);
    cluster.runStatement(0, "DROP TABLE damaged");
    cluster.crashNode(listNodes(2).getFirst());
    startImport(location);

    recoverWithout(0, 1);

    runForMillis(30_000);
    assertThat(listRestoreJobs()).extracting(JobRecord::state).containsExactly(JobState.FAILED);
    cluster.runStatement(4, "CREATE TABLE fresh (id bigint PRIMARY KEY)");
    assertThat(listIds("fresh")).isEmpty();
  }

  /** The table that was dropped before the restore had the key space of the restored one. */
  @Test
  void copyFromBeforeARestoreIsNotUsed(@TempDir Path directory) {
    BackupLocation location = takeBackup(directory);
    cluster.runStatement(0, "INSERT INTO damaged VALUES (7)");
    runForMillis(5000);
    cluster.crashNode(listNodes(5).getFirst());
    cluster.runStatement(0, "DROP TABLE damaged");
    startImport(location);
    waitForRestoredTable();
    runForMillis(15_000);
    // The survivors have no newer copy.
    cluster.await(
        getAdmin()
            .changeReplicas(
                cluster
                    .getFirstNode()
                    .getData()
                    .replicas()
                    .getDirectory()
                    .getLayout()
                    .locateKey(
                        cluster
                            .getFirstNode()
                            .getCatalog()
                            .getTable("damaged")
                            .listSpans()
                            .getFirst()
                            .start())
                    .getGroupId(),
                GroupAdmin.ANY_GENERATION,
                listNodes(2, 3, 4)));
    runForMillis(15_000);

    recoverWithout(2, 3, 4);

    assertThatThrownBy(() -> cluster.runStatement(0, "SELECT id FROM damaged"))
        .hasMessageContaining("accept_table_loss");
    cluster.runStatement(0, "CALL muro.accept_table_loss('damaged')");
    cluster.runStatement(0, "INSERT INTO damaged VALUES (3)");
    assertThat(cluster.runStatement(0, "SELECT id FROM damaged").rows())
        .map(row -> row[0])
        .containsExactly(3L);
  }

  @Test
  void copyFromTheMiddleOfARestoreMarksItsTableAsLost(@TempDir Path directory) {
    importBackup(directory);
    cluster.crashNode(listNodes(5).getFirst());
    waitForRestoredTable();

    recoverWithout(3, 4);

    assertThatThrownBy(() -> cluster.runStatement(0, "SELECT id FROM damaged"))
        .hasMessageContaining("accept_table_loss");
  }

  @Test
  void restoredIndexWhoseRebuildWasRunningIsRebuilt(@TempDir Path directory) {
    BackupLocation location = takeBackup(directory);
    startIndexRebuild();
    takeSnapshot(location);
    runForMillis(15_000);
    cluster.runStatement(0, "DROP TABLE damaged");

    startImport(location);
    waitForRestoredTable();

    assertThat(listInvalidIndexes()).isNotEmpty();
    runForMillis(30_000);
    assertThat(listInvalidIndexes()).isEmpty();
  }

  @Test
  void rebuildThatFailedBeforeARecoveryIsTriedAgain(@TempDir Path directory) {
    takeBackup(directory);
    startIndexRebuild();
    long jobId =
        cluster
            .getFirstNode()
            .getData()
            .catalogStore()
            .getCache()
            .getCurrent()
            .rewrites()
            .getLast()
            .id();
    cluster.runStatement(0, "CALL muro.cancel_job(" + jobId + ")");
    runForMillis(30_000);
    assertThat(listInvalidIndexes()).isNotEmpty();

    recoverWithout(3, 4);

    runForMillis(60_000);
    assertThat(listInvalidIndexes()).isEmpty();
  }

  private void startIndexRebuild() {
    cluster.runStatement(0, "CREATE INDEX ON damaged ((id + 1))");
    cluster.await(
        cluster.submitTask(
            0,
            node ->
                node.getData()
                    .catalogStore()
                    .changeCatalog(
                        stored ->
                            stored.withCatalog(
                                InvalidIndexes.invalidateIndexes(
                                        stored.catalog(), stored.catalog().tables().values())
                                    .incrementVersion()))));
    cluster
        .getSimulation()
        .runUntil(
            () -> cluster.getFirstNode().getCatalog().getTable("damaged").isBeingRewritten(),
            SqlCluster.AWAIT_TIMEOUT);
  }

  private List<IndexDescriptor> listInvalidIndexes() {
    return InvalidIndexes.listIndexes(cluster.getFirstNode().getCatalog().getTable("damaged"));
  }

  /** Loses {@code sites}, starts all other nodes, and recovers. */
  private RecoveredSchema recoverWithout(int... sites) {
    cluster.setDisabledNodes(listNodes(sites));
    listNodes(sites).forEach(cluster::crashNode);
    cluster.startStoppedNodes();
    runForMillis(5000);
    return RecoveredSchema.decodeFrom(new SqlRecovery(cluster).recoverCluster());
  }

  /** Runs a restore until it has written its rows to the sites 3 to 5, but not its catalog. */
  private void importBackup(Path directory) {
    BackupLocation location = takeBackup(directory);
    cluster.runStatement(0, "DROP TABLE damaged");
    startImport(location);
  }

  private BackupLocation takeBackup(Path directory) {
    BackupLocation location = new BackupLocation(directory.toString(), Map.of());
    cluster = new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(6, 1));
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    cluster.await(
        getAdmin()
            .changeReplicas(
                GroupDescriptor.SYSTEM_GROUP, GroupAdmin.ANY_GENERATION, listNodes(0, 1, 2)));
    createTable("damaged", 3, 4, 5);
    cluster.runStatement(0, "INSERT INTO damaged VALUES (1), (2)");
    takeSnapshot(location);
    return location;
  }

  private void takeSnapshot(BackupLocation location) {
    cluster.await(
        cluster.submitTask(
            0,
            node -> {
              node.getData().backups().takeSnapshot(location, Set.of());
              return true;
            }));
  }

  private void startImport(BackupLocation location) {
    var _ =
        cluster.submitTask(
            0, node -> node.getData().backups().restoreBackup(location, null, Set.of()));
    while (listRestoreJobs().stream()
        .noneMatch(job -> !job.state().isFinished() && job.progress().fractionCompleted() > 0)) {
      runForMillis(1);
    }
    assertThat(cluster.getFirstNode().getCatalog().tables()).isEmpty();
  }

  private List<JobRecord> listRestoreJobs() {
    return listJobs("restore");
  }

  private List<JobRecord> listJobs(String kind) {
    return cluster
        .await(cluster.getFirstNode().submitTask(node -> node.getData().jobs().listJobs()))
        .stream()
        .filter(job -> job.kind().equals(kind))
        .toList();
  }

  private void waitForRestoredTable() {
    cluster
        .getSimulation()
        .runUntil(
            () -> !cluster.getFirstNode().getCatalog().tables().isEmpty(),
            SqlCluster.AWAIT_TIMEOUT);
  }

  /** The intact group has a prepare that names a group of which no copy remains. */
  @Test
  void prepareThatNamesALostGroupIsResolved() {
    cluster = new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(6, 1));
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    createTable("intact", 3, 4, 5);
    cluster.runStatement(0, "CREATE TABLE damaged (id bigint PRIMARY KEY)");
    cluster.crashNode(listNodes(2).getFirst());
    runForMillis(3000);
    splitTable("damaged");
    cluster.startClient(Duration.ofMillis(1), this::commitToBothTables);
    SqlNode survivor = cluster.listRunningNodes().getLast();
    GroupId intactId = survivor.getData().replicas().getReplicas().getFirst().getGroupId();
    cluster
        .getSimulation()
        .runUntil(
            () ->
                !new OfflineGroupState(survivor.getStore(), intactId, new RowTransformer())
                    .listPrepares()
                    .isEmpty(),
            SqlCluster.AWAIT_TIMEOUT);
    cluster.setDisabledNodes(listNodes(0, 1));
    listNodes(3, 4, 5).forEach(cluster::crashNode);
    cluster.stopClients();
    cluster.startStoppedNodes();
    runForMillis(5000);

    new SqlRecovery(cluster).recoverCluster();

    assertThat(listIds("intact")).isEmpty();
    assertThat(listIds("damaged")).isEmpty();
  }

  private CompletableFuture<?> commitToBothTables() {
    long id = ++lastId;
    return cluster
        .submitTask(
            cluster.pickSite(),
            node ->
                SqlSession.runTransaction(
                    node,
                    false,
                    "INSERT INTO damaged VALUES (" + id + ")",
                    "INSERT INTO intact VALUES (" + id + ")"))
        .thenRun(() -> acknowledgedNanos.put(id, getWallNanos()));
  }

  private void createTable(String name, int... sites) {
    cluster.runStatement(0, "CREATE TABLE " + name + " (id bigint PRIMARY KEY)");
    cluster.await(
        getAdmin().changeReplicas(splitTable(name), GroupAdmin.ANY_GENERATION, listNodes(sites)));
  }

  private GroupId splitTable(String name) {
    return cluster
        .await(
            getAdmin()
                .split(
                    GroupDescriptor.INITIAL_USER_GROUP,
                    GroupAdmin.ANY_GENERATION,
                    cluster.getFirstNode().getCatalog().getTable(name).listSpans()))
        .newGroup()
        .groupId();
  }

  private GroupAdmin getAdmin() {
    return cluster.getFirstNode().getData().replicas().getAdmin();
  }

  private List<Long> listIds(String table) {
    return cluster.runStatement(4, "SELECT id FROM " + table).rows().stream()
        .map(row -> (Long) row[0])
        .toList();
  }

  private List<NodeId> listNodes(int... sites) {
    return IntStream.of(sites).mapToObj(site -> cluster.listSiteNodes(site).getFirst()).toList();
  }

  private long getWallNanos() {
    return cluster.getSimulation().getNode(listNodes(4).getFirst()).getClock().getWallNanos();
  }

  private void runForMillis(int millis) {
    cluster.getSimulation().runFor(Duration.ofMillis(millis));
  }
}
