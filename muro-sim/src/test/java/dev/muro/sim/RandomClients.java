package dev.muro.sim;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.txn.api.KvClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Starts operations at random times and nodes, and records their unexpected failures. */
final class RandomClients {
  private static final Set<SqlState> EXPECTED_FAILURES =
      Set.of(
          SqlState.SERIALIZATION_FAILURE,
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          SqlState.CANNOT_CONNECT_NOW);

  private final KvCluster cluster;
  private final Random random;
  private final IntSupplier nodeIndexes;
  private final List<String> violations = new ArrayList<>();
  private boolean isRunning = true;

  /** {@code nodeIndexes} chooses each operation's node within a random site. */
  RandomClients(KvCluster cluster, Random random, IntSupplier nodeIndexes) {
    this.cluster = cluster;
    this.random = random;
    this.nodeIndexes = nodeIndexes;
  }

  static SqlState getSqlState(Throwable failure) {
    return Futures.unwrap(failure) instanceof MuroException coded
        ? coded.getSqlState()
        : SqlState.INTERNAL_ERROR;
  }

  /** Repeats {@code operation} until {@link #stop}, without waiting for its results. */
  void scheduleClient(Duration meanGap, Function<KvClient, CompletableFuture<?>> operation) {
    cluster.schedule(
        random.nextLong(2 * meanGap.toNanos()),
        () -> {
          if (!isRunning) {
            return;
          }
          NodeId node =
              KvCluster.getNode(random.nextInt(KvCluster.SITE_COUNT), nodeIndexes.getAsInt());
          if (cluster.isRunning(node)) {
            operation
                .apply(cluster.getClient(node))
                .whenComplete(
                    (_, failure) -> {
                      if (failure != null && !EXPECTED_FAILURES.contains(getSqlState(failure))) {
                        violations.add(Futures.unwrap(failure).toString());
                      }
                    });
          }
          scheduleClient(meanGap, operation);
        });
  }

  void stop() {
    isRunning = false;
  }

  List<String> getViolations() {
    return violations;
  }
}
