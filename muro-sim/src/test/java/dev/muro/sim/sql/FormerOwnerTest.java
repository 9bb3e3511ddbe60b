package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.Manifest;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.jobs.JobRecord;
import dev.muro.net.Service;
import dev.muro.simenv.Simulation;
import dev.muro.txn.api.StagingLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Suspends the owner of a job after each of its requests in turn. Another node ends the job,
 * clients write, and the former owner resumes. Nothing may change after that.
 */
class FormerOwnerTest {
  /** The seed selects one of this many consecutive requests. */
  private static final int STRIDE = Integer.getInteger("muro.sim.stride", 2);

  private static final Duration SUSPENSION = Duration.ofSeconds(30);
  private static final String CREATE_ACCOUNTS =
      "CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL)";
  private static final String INSERT_ACCOUNTS =
      "INSERT INTO accounts VALUES (1, 10), (2, 20), (3, 30)";
  private static final String READ_ACCOUNTS =
      "SELECT balance FROM accounts WHERE id IN (1, 2, 3, 4) ORDER BY id";

  enum Fault {
    PAUSE,
    /** The owner runs on, and its messages arrive after the suspension. */
    DELAYED_MESSAGES
  }

  /** One kind of job, which a cluster runs repeatedly. */
  private interface Scenario {
    /** Prepares the cluster, and returns the call that starts the job at its owner. */
    Consumer<SqlNode> prepareJob();

    /** Ends the job, if its successor does not. */
    default void interruptJob(long jobId) {}

    /** Commits what the former owner must not change, and returns the expected balances. */
    List<Long> writeAfterJob();
  }

  @TempDir Path directory;

  private SqlCluster cluster;
  private int batchCount;

  static Stream<Arguments> listCases() {
    return SchemaSimulationTest.listRewriteSeeds()
        .boxed()
        .flatMap(seed -> Arrays.stream(Fault.values()).map(fault -> Arguments.of(seed, fault)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void restoreKeepsLaterCommits(long seed, Fault fault) {
    runScenario(seed, fault, new RestoreScenario(takeBackup(seed)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void failedRestoreKeepsLaterTables(long seed, Fault fault) throws IOException {
    BackupLocation location = takeBackup(seed);
    try (BackupRepository repository = new BackupRepository(location)) {
      Manifest snapshot = repository.readManifest(repository.listSnapshots().getFirst());
      Path file = directory.resolve(repository.listFiles(snapshot).getLast().name());
      byte[] content = Files.readAllBytes(file);
      content[content.length - 1] ^= 1;
      Files.write(file, content);
    }
    runScenario(
        seed,
        fault,
        new RestoreScenario(location) {
          @Override
          public List<Long> writeAfterJob() {
            executeSql(CREATE_ACCOUNTS, INSERT_ACCOUNTS);
            return super.writeAfterJob();
          }
        });
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void cancelledBatchCommitsNoFurtherChunk(long seed, Fault fault) {
    runScenario(
        seed,
        fault,
        new Scenario() {
          @Override
          public Consumer<SqlNode> prepareJob() {
            executeSql("DROP TABLE IF EXISTS accounts", CREATE_ACCOUNTS, INSERT_ACCOUNTS);
            // The suspended node applies the chunk, as the leader of its rows.
            executeSql("CALL muro.place_rows('accounts', NULL, NULL, 'r02-2', 'hq-2,r01-2,r02-2')");
            String call =
                "CALL muro.run_batch('%d', 'SELECT id FROM accounts WHERE id IN (1, 2, 3)', 'UPDATE accounts SET balance = balance + 1 WHERE id = ANY ($1)')"
                    .formatted(++batchCount);
            return _ ->
                Futures.await(
                    cluster
                        .getFirstNode()
                        .submitTask(node -> SqlSession.runTransaction(node, false, call)));
          }

          @Override
          public void interruptJob(long jobId) {
            submitCall(cluster.getFirstNode(), node -> node.getData().jobs().cancelJob(jobId));
          }

          @Override
          public List<Long> writeAfterJob() {
            List<Long> balances = readBalances();
            assertThat(balances).isIn(List.of(10L, 20L, 30L), List.of(11L, 21L, 31L));
            return balances;
          }
        });
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void rewriteKeepsLaterRestore(long seed, Fault fault) {
    RestoreScenario restore = new RestoreScenario(takeBackup(seed));
    runScenario(
        seed,
        fault,
        new Scenario() {
          @Override
          public Consumer<SqlNode> prepareJob() {
            cluster.await(submitCall(cluster.getFirstNode(), restore.prepareJob()));
            return owner ->
                SqlSession.runTransaction(
                    owner, false, "ALTER TABLE accounts SET (column_groups = 'balance')");
          }

          /** The restore uses the key space that the rewrite has cleared. */
          @Override
          public List<Long> writeAfterJob() {
            assertThat(readBalances()).containsExactly(10L, 20L, 30L);
            cluster.await(submitCall(cluster.getFirstNode(), restore.prepareJob()));
            return restore.writeAfterJob();
          }
        });
  }

  private class RestoreScenario implements Scenario {
    private final BackupLocation location;

    RestoreScenario(BackupLocation location) {
      this.location = location;
    }

    @Override
    public Consumer<SqlNode> prepareJob() {
      executeSql("DROP TABLE IF EXISTS accounts, payments");
      return node -> node.getData().backups().restoreBackup(location, null, Set.of());
    }

    @Override
    public List<Long> writeAfterJob() {
      executeSql(
          "UPDATE accounts SET balance = 11 WHERE id = 1", "INSERT INTO accounts VALUES (4, 40)",
          "CREATE TABLE payments (id int PRIMARY KEY, amount int)",
              "INSERT INTO payments VALUES (1, 5)");
      return List.of(11L, 20L, 30L, 40L, 5L);
    }
  }

  private BackupLocation takeBackup(long seed) {
    BackupLocation location = new BackupLocation(directory.toString(), Map.of());
    startCluster(seed);
    executeSql(CREATE_ACCOUNTS, INSERT_ACCOUNTS);
    cluster.await(
        submitCall(
            cluster.getFirstNode(),
            node -> node.getData().backups().takeSnapshot(location, Set.of())));
    return location;
  }

  private void startCluster(long seed) {
    cluster = new SqlCluster(seed, StagingLimits.DEFAULT, ClusterTopology.createUniform(3, 2));
  }

  private void runScenario(long seed, Fault fault, Scenario scenario) {
    startCluster(seed);
    Simulation simulation = cluster.getSimulation();
    SqlNode owner = cluster.listRunningNodes().getLast();
    int takeoverCount = 0;
    for (int index = 0; ; index++) {
      Consumer<SqlNode> call = scenario.prepareJob();
      // Dropped tables are cleared meanwhile, so that each job makes the same requests.
      simulation.runFor(Duration.ofSeconds(1));
      int requestCount = index * STRIDE + cluster.getRandom().nextInt(STRIDE);
      Suspension suspension = new Suspension(owner.getId(), fault, requestCount);
      CompletableFuture<?> result = submitCall(owner, call);
      simulation.runUntil(() -> suspension.hasBegun() || result.isDone(), SqlCluster.AWAIT_TIMEOUT);
      if (!suspension.hasBegun()) {
        break;
      }
      simulation.runFor(Duration.ofSeconds(3));
      List<JobRecord> unfinishedJobs = listUnfinishedJobs();
      // A job that has not started yet has no former owner.
      if (unfinishedJobs.isEmpty()) {
        suspension.resumeNode();
      } else {
        takeoverCount++;
        unfinishedJobs.forEach(job -> scenario.interruptJob(job.id()));
        awaitJobs();
        List<Long> expectedBalances = scenario.writeAfterJob();
        suspension.resumeNode();
        assertThat(readBalances())
            .as("after a fault at request %d", requestCount)
            .isEqualTo(expectedBalances);
      }
      awaitJobs();
    }
    assertThat(takeoverCount).isGreaterThan(2);
  }

  /** A fault that begins when a node sends a given request to the transaction layer. */
  private final class Suspension {
    private final Simulation simulation = cluster.getSimulation();
    private final NodeId node;
    private final Fault fault;
    private int remainingCount;
    private long endNanos;

    Suspension(NodeId node, Fault fault, int requestCount) {
      this.node = node;
      this.fault = fault;
      remainingCount = requestCount;
      // A suspended node's connections close, so it misses the request to stop.
      simulation
          .getNetwork()
          .setMessageFilter(
              (_, target, service, _) ->
                  hasBegun() && target.equals(node) && service == Service.JOBS);
      simulation.getNetwork().setMessageDelay((source, _, service, _) -> getDelay(source, service));
    }

    boolean hasBegun() {
      return remainingCount < 0;
    }

    private Duration getDelay(NodeId source, Service service) {
      if (!source.equals(node)) {
        return Duration.ZERO;
      }
      if (service == Service.TXN && remainingCount-- == 0) {
        endNanos = simulation.getNowNanos() + SUSPENSION.toNanos();
        if (fault == Fault.PAUSE) {
          simulation.getNode(node).pause();
        }
      }
      return hasBegun() && fault == Fault.DELAYED_MESSAGES ? getRemainingTime() : Duration.ZERO;
    }

    private Duration getRemainingTime() {
      return Duration.ofNanos(Math.max(0, endNanos - simulation.getNowNanos()));
    }

    void resumeNode() {
      assertThat(getRemainingTime()).isPositive();
      if (fault == Fault.PAUSE) {
        simulation.getNode(node).resume();
      } else {
        simulation.runFor(getRemainingTime());
      }
      simulation.runFor(Duration.ofSeconds(8));
    }
  }

  private void awaitJobs() {
    long deadlineNanos = cluster.getSimulation().getNowNanos() + SUSPENSION.toNanos();
    while (!listUnfinishedJobs().isEmpty()) {
      assertThat(cluster.getSimulation().getNowNanos()).isLessThan(deadlineNanos);
      cluster.getSimulation().runFor(Duration.ofMillis(500));
    }
  }

  private List<JobRecord> listUnfinishedJobs() {
    return listJobs().stream().filter(job -> !job.state().isFinished()).toList();
  }

  private List<JobRecord> listJobs() {
    return cluster.await(
        cluster.getFirstNode().submitTask(node -> node.getData().jobs().listJobs()));
  }

  /** Returns the balances of the accounts, followed by the amounts of any payments. */
  private List<Long> readBalances() {
    boolean hasPayments = cluster.getFirstNode().getCatalog().findTable("payments").isPresent();
    return Stream.of(READ_ACCOUNTS, "SELECT amount FROM payments WHERE id = 1")
        .limit(hasPayments ? 2 : 1)
        .flatMap(query -> runStatement(query).rows().stream())
        .map(row -> (Long) row[0])
        .toList();
  }

  private void executeSql(String... statements) {
    Arrays.stream(statements).forEach(this::runStatement);
  }

  private SqlSession.Result runStatement(String sql) {
    return cluster.await(
        cluster.getFirstNode().submitTask(node -> SqlSession.runTransaction(node, false, sql)));
  }

  private static CompletableFuture<?> submitCall(SqlNode target, Consumer<SqlNode> call) {
    return target.submitTask(
        node -> {
          call.accept(node);
          return true;
        });
  }
}
