package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.jobs.JobContext;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobService;
import dev.muro.jobs.JobState;
import dev.muro.jobs.JobType;
import dev.muro.net.Service;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.Transactions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs jobs that increment a stored counter once per step, under faults. */
class JobOwnershipTest {
  private static final int STEP_COUNT = 60;
  private static final int OWNER_INDEX = 7;
  private static final Bytes COUNTER_KEY = StorageKeys.createKey(5000, Bytes.of(1));

  record Count(long value) {
    static final Codec<Count> CODEC = Codec.of(Count.class);
  }

  private final List<JobContext> attempts = new ArrayList<>();
  private final Set<SqlNode> registeredNodes = new HashSet<>();
  private SqlCluster cluster;
  private int revertCount;

  private SqlNode startCluster(long seed) {
    cluster = new SqlCluster(seed);
    startNodes();
    return cluster.listRunningNodes().get(OWNER_INDEX);
  }

  private void startNodes() {
    cluster.startStoppedNodes();
    for (SqlNode node : cluster.listRunningNodes()) {
      if (registeredNodes.add(node)) {
        node.getData().jobs().registerType("count", new CountingJob());
      }
    }
  }

  private final class CountingJob implements JobType {
    @Override
    public void runJob(JobContext context) {
      attempts.add(context);
      long stepCount = Count.CODEC.decode(context.getJob().payload()).value();
      if (stepCount < 0) {
        throw new IllegalArgumentException("stepCount is negative");
      }
      long savedCount = context.findCheckpoint(Count.CODEC).map(Count::value).orElse(0L);
      for (long step = savedCount + 1; step <= stepCount; step++) {
        context.saveCheckpoint(
            Count.CODEC.encode(new Count(step)),
            (double) step / stepCount,
            transaction ->
                transaction.put(
                    COUNTER_KEY, Count.CODEC.encode(new Count(readCounter(transaction) + 1))));
      }
    }

    @Override
    public void revertJob(JobContext context) {
      revertCount++;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void eachStepCommitsOnceThroughCrashesAndPartitions(long seed) {
    long id = startJob(startCluster(seed), "steps", 5 * STEP_COUNT);
    for (int fault = 0; fault < 4; fault++) {
      runFor(cluster.getRandom().nextInt(500, 3000));
      NodeId owner = attempts.getLast().getJob().owner();
      if (cluster.getRandom().nextBoolean()) {
        cluster.crashNode(owner);
      } else {
        cluster.getSimulation().getNetwork().partition(List.of(owner));
      }
      runFor(cluster.getRandom().nextInt(1000, 12_000));
      cluster.getSimulation().getNetwork().heal();
      startNodes();
    }
    runFor(60_000);
    runCommand(jobs -> jobs.awaitJob(id));

    assertThat(attempts.getLast().getJob().epoch()).isGreaterThan(1);
    assertThat(getCounter()).isEqualTo(5 * STEP_COUNT);
  }

  @Test
  void formerOwnerCommitsNothing() {
    SqlNode owner = startCluster(1);
    // Without probes and stop requests, the leader takes over while the owner still runs.
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter((_, _, service, _) -> service == Service.JOBS);
    long id = startJob(owner, "steps", 3 * STEP_COUNT);
    cluster
        .getSimulation()
        .runUntil(
            () -> attempts.stream().anyMatch(attempt -> attempt.getJob().epoch() == 2),
            SqlCluster.AWAIT_TIMEOUT);
    JobContext former = attempts.getFirst();
    List<Consumer<KvTransaction>> commits =
        List.of(
            transaction -> former.finishJob(transaction, null),
            transaction -> {
              former.getJob().getFence().guardTransaction(transaction);
              transaction.delete(COUNTER_KEY);
            });
    for (Consumer<KvTransaction> commit : commits) {
      assertThatThrownBy(
              () ->
                  runCommand(_ -> cluster.getFirstNode().getCatalogStore().writeSystemKeys(commit)))
          .hasMessageContaining("commit condition failed");
    }
    runCommand(jobs -> jobs.awaitJob(id));

    assertThat(getCounter()).isEqualTo(3 * STEP_COUNT);
    assertThat(owner.getData().jobs().checkLocalExecution(id)).isFalse();
  }

  @Test
  void pausedJobStaysPausedWithoutItsOwnerAndResumes() {
    SqlNode owner = startCluster(2);
    long id = startJob(owner, "steps", STEP_COUNT);
    runFor(1000);
    runCommand(jobs -> jobs.pauseJob(id));
    long pausedCount = getCounter();
    cluster.crashNode(owner.getId());
    runFor(15_000);

    assertThat(getCounter()).isEqualTo(pausedCount).isBetween(1L, STEP_COUNT - 1L);
    assertThat(startJob(cluster.getFirstNode(), "steps", STEP_COUNT)).isEqualTo(id);
    runCommand(jobs -> jobs.resumeJob(id));
    runCommand(jobs -> jobs.awaitJob(id));
    assertThat(getCounter()).isEqualTo(STEP_COUNT);
    assertThatThrownBy(() -> runCommand(jobs -> jobs.cancelJob(id)))
        .hasMessageContaining("in state succeeded");
  }

  @Test
  void cancelledAndFailedJobsAreReverted() {
    SqlNode owner = startCluster(3);
    long cancelledId = startJob(owner, "cancelled", STEP_COUNT);
    runCommand(jobs -> jobs.cancelJob(cancelledId));
    long cancelledCount = getCounter();
    long failedId = startJob(owner, "failed", -1);

    assertThatThrownBy(() -> runCommand(jobs -> jobs.awaitJob(cancelledId)))
        .hasMessageContaining("was cancelled");
    assertThatThrownBy(() -> runCommand(jobs -> jobs.awaitJob(failedId)))
        .hasMessageContaining("stepCount is negative");
    assertThat(listJobs())
        .extracting(JobRecord::state)
        .containsExactly(JobState.CANCELLED, JobState.FAILED);
    assertThat(revertCount).isEqualTo(2);
    assertThat(getCounter()).isEqualTo(cancelledCount);
  }

  @Test
  void historyKeepsTheLatestFinishedJobs() {
    startCluster(4);
    List<Long> ids = new ArrayList<>();
    for (int i = 0; i < 70; i++) {
      long id = startJob(cluster.getFirstNode(), "empty", 0);
      runCommand(jobs -> jobs.awaitJob(id));
      ids.add(id);
    }
    runFor(10_000);

    assertThat(listJobs()).extracting(JobRecord::id).isEqualTo(ids.subList(6, 70));
  }

  private long startJob(SqlNode owner, String name, long stepCount) {
    return cluster.await(
        owner.submitTask(
            node ->
                node.getData()
                    .jobs()
                    .startJob("count", name, Count.CODEC.encode(new Count(stepCount)))));
  }

  private List<JobRecord> listJobs() {
    return cluster.await(
        cluster.getFirstNode().submitTask(node -> node.getData().jobs().listJobs()));
  }

  private void runCommand(Consumer<JobService> command) {
    cluster.await(
        cluster
            .getFirstNode()
            .submitTask(
                node -> {
                  command.accept(node.getData().jobs());
                  return true;
                }));
  }

  private long getCounter() {
    return cluster
        .await(
            cluster
                .getFirstNode()
                .submitTask(
                    node ->
                        Transactions.runWithRetries(
                            node.getData().client(),
                            KvClient.ANY_SCHEMA_VERSION,
                            JobOwnershipTest::readCounter)))
        .value();
  }

  private static long readCounter(KvTransaction transaction) {
    Bytes value =
        Futures.await(transaction.readForUpdate(List.of(new ReadRequest.Get(COUNTER_KEY))))
            .getFirst()
            .getValue();
    return value == null ? 0 : Count.CODEC.decode(value).value();
  }

  private void runFor(int millis) {
    cluster.getSimulation().runFor(Duration.ofMillis(millis));
  }
}
