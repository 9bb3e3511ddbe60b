package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.muro.common.UndecidedCommitException;
import dev.muro.pgwire.engine.AdvisoryLockHolder;
import dev.muro.simenv.SimulatedNode;
import dev.muro.types.AdvisoryLock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An advisory lock whose holder gets 40003 while its commit waits at a paused leader. */
class UndecidedCommitLockTest {
  private static final AdvisoryLock LOCK = new AdvisoryLock(1, false, false);

  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  void lockPassesOnOnlyAfterTheDecision() {
    Stream.of(
            "CALL muro.pause_allocator()",
            "CREATE TABLE payments (id int PRIMARY KEY)",
            "CALL muro.place_rows('payments', NULL, NULL, 'r03', 'r02,r03,r04')")
        .forEach(sql -> cluster.runStatement(0, sql));
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    SqlNode gateway = cluster.getFirstNode();
    AdvisoryLockHolder holder = gateway.createEngine().createLockHolder(1, () -> {});
    cluster.await(gateway.submitTask(_ -> holder.acquireLock(LOCK, false, _ -> {})));
    List<SimulatedNode> majority =
        Stream.concat(cluster.listSiteNodes(3).stream(), cluster.listSiteNodes(4).stream())
            .map(cluster.getSimulation()::getNode)
            .toList();

    CompletableFuture<?> payment =
        gateway.submitTask(
            node -> {
              UndecidedCommitException error =
                  catchThrowableOfType(
                      UndecidedCommitException.class,
                      () ->
                          SqlSession.runTransaction(
                              node, false, "INSERT INTO payments VALUES (1)"));
              holder.retainLocksUntil(error.requestDecision());
              holder.releaseLocks(List.of(LOCK));
              return true;
            });
    cluster.getSimulation().runFor(Duration.ofMillis(2));
    majority.forEach(SimulatedNode::pause);
    cluster.await(payment);
    cluster.getSimulation().runFor(Duration.ofSeconds(20));
    assertThat(tryLock()).isFalse();

    majority.forEach(SimulatedNode::resume);
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
    assertThat(tryLock()).isTrue();
  }

  private boolean tryLock() {
    return cluster.await(
        cluster.submitTask(
            1,
            node ->
                node.createEngine()
                    .createLockHolder(2, () -> {})
                    .acquireLock(LOCK, false, _ -> {})));
  }
}
