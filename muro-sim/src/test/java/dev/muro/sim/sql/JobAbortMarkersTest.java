package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.jobs.JobAbortMarkers;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobState;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class JobAbortMarkersTest {
  private static final String KIND = "endless";

  private final ClusterTopology topology = ClusterTopology.createUniform(3, 1);
  private final SqlCluster cluster = new SqlCluster(1, StagingLimits.DEFAULT, topology);

  /** A process that has read the markers once ignores later ones, like a node of protocol 8. */
  @Test
  void markersThatWaitForAnUpgradeAbortNoLaterJob() {
    cluster
        .listRunningNodes()
        .forEach(node -> cluster.await(node.submitTask(_ -> node.getData().jobs().listJobs())));
    cluster
        .getFirstNode()
        .getData()
        .jobs()
        .registerType(KIND, _ -> Futures.await(new CompletableFuture<>()));
    long earlierId = startJob("earlier");

    cluster.await(
        cluster.submitTask(
            0,
            node -> {
              KvTransaction transaction =
                  node.getData().client().begin(KvClient.ANY_SCHEMA_VERSION, null);
              JobAbortMarkers.createWrites(List.of(KIND))
                  .keySet()
                  .forEach(
                      key ->
                          transaction.put(
                              key, new BytesWriter().writeLong(earlierId + 1).toBytes()));
              return Futures.await(transaction.commit());
            }));
    startJob("later");

    topology.getNodeIds().forEach(cluster::crashNode);
    cluster.startStoppedNodes();
    cluster.getSimulation().runFor(Duration.ofSeconds(15));

    List<JobRecord> jobs =
        cluster.await(cluster.submitTask(0, node -> node.getData().jobs().listJobs()));
    assertThat(jobs)
        .filteredOn(job -> job.kind().equals(KIND))
        .extracting(JobRecord::state)
        .containsExactly(JobState.REVERTING, JobState.RUNNING);
  }

  private long startJob(String name) {
    return cluster.await(
        cluster
            .getFirstNode()
            .submitTask(node -> node.getData().jobs().startJob(KIND, name, Bytes.EMPTY)));
  }
}
