package dev.muro.schema.rewrite;

import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.jobs.Timers;
import dev.muro.net.LinkStatistics;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDirectory;
import dev.muro.schema.lease.OpenTransactions;
import dev.muro.schema.rewrite.RewriteProtocol.TransactionCounts;
import dev.muro.schema.store.CatalogStore;
import dev.muro.txn.api.KvClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The parts of a node that rewrites use. */
public record RewriteContext(
    Environment environment,
    Transport transport,
    KvClient client,
    CatalogStore store,
    GroupDirectory directory,
    GroupAdmin admin,
    Rpc<RewriteProtocol.Request, RewriteProtocol.Response> rpc,
    OutageRetention outageRetention) {

  private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(1);

  long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }

  /** Blocks on the node's timer, which the simulator controls too. */
  void sleepFor(Duration duration) {
    Timers.sleepFor(environment, duration);
  }

  /** Returns whether {@code future} completes normally within {@code timeout}. Blocks. */
  boolean awaitSuccess(CompletableFuture<?> future, Duration timeout) {
    return Timers.awaitSuccess(environment, future, timeout);
  }

  /** Returns the answer of {@code node}, or empty if none arrives within {@code timeout}. */
  <R extends RewriteProtocol.Response> CompletableFuture<Optional<R>> callNode(
      NodeId node, RewriteProtocol.Request request, Class<R> responseType, Duration timeout) {
    return rpc.call(node, request, TrafficClass.QUERY, timeout.toNanos())
        .handle((response, _) -> Optional.ofNullable(response).map(responseType::cast));
  }

  /** Returns this node and those that it has a connection to. */
  List<NodeId> listReachableNodes() {
    return Stream.concat(
            Stream.of(environment.nodeId()),
            transport.getLinkStatistics().stream()
                .filter(LinkStatistics::reachable)
                .map(LinkStatistics::peer))
        .toList();
  }

  /**
   * Sends {@code request} to all reachable nodes, and makes this node's later fences spare their
   * snapshots. A node that does not answer counts as idle: the fence makes that safe.
   */
  public List<OpenTransactions.Counts> countTransactions(RewriteProtocol.Request request) {
    List<TransactionCounts> answers =
        Futures.await(
                Futures.collectAll(
                    listReachableNodes().stream()
                        .map(
                            node -> callNode(node, request, TransactionCounts.class, COUNT_TIMEOUT))
                        .toList()))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    answers.forEach(answer -> client.observeTimestamp(answer.snapshotTimestamp()));
    return answers.stream().map(TransactionCounts::counts).toList();
  }

  /** Asks the reachable nodes, and blocks. */
  boolean haveDisksSpareSpace() {
    return countTransactions(new RewriteProtocol.CountFullDisks()).stream()
        .allMatch(node -> node.affectedCount() == 0);
  }

  /**
   * A fence of {@code spans} can spare the snapshot of a block only once its timestamp is fixed.
   */
  CompletableFuture<RewriteProtocol.Response> includeBlocks(
      TransactionCounts counts, List<Span> spans) {
    return spans.isEmpty()
        ? CompletableFuture.completedFuture(counts)
        : client.fixBlockSnapshots().thenApply(counts::raiseTimestamp);
  }
}
