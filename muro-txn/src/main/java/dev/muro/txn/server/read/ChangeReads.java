package dev.muro.txn.server.read;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.txn.api.ChangeSource;
import dev.muro.txn.api.ChangeView;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.GroupServer;
import dev.muro.txn.state.ChangeStreams;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Opens the changes of this node's replicas. Only the methods of the interface are thread-safe. */
public final class ChangeReads implements ChangeSource {
  private final NodeServices node;
  private final Map<GroupId, GroupServer> servers;
  private final ChangeStreams streams = new ChangeStreams(ChangeStreams.DEFAULT_MAX_BYTES);

  /** {@code servers} is a live view. */
  public ChangeReads(NodeServices node, Map<GroupId, GroupServer> servers) {
    this.node = node;
    this.servers = servers;
  }

  public void runTick() {
    streams.stopIdleStreams(node.getMonotonicNanos());
  }

  @Override
  public CompletableFuture<Long> readClock() {
    return CompletableFuture.supplyAsync(node.getClock()::getTimestamp, node::execute);
  }

  @Override
  public CompletableFuture<ChangeView> openChanges(
      List<Span> spans, long afterTimestamp, long timestamp) {
    CompletableFuture<ChangeView> result = new CompletableFuture<>();
    node.execute(
        () -> {
          GroupServer server =
              servers.get(node.getLayout().locateKey(spans.getFirst().start()).getGroupId());
          if (server == null) {
            result.complete(new ChangeView.Absent());
            return;
          }
          GroupContext group = server.getContext();
          streams.recordRead(
              group.state().getChanges(),
              group.getLimits().lastCommitTimestamp(),
              node.getMonotonicNanos());
          closeTimestamp(
              server,
              timestamp,
              () -> result.complete(openView(server, spans, afterTimestamp, timestamp)));
        });
    return result;
  }

  /** Runs {@code continuation} once the replica has closed {@code timestamp}, or has failed to. */
  private void closeTimestamp(GroupServer server, long timestamp, Runnable continuation) {
    GroupContext group = server.getContext();
    NodeId leader = group.replica().getLeaderHint();
    if (server.getCopy().getClosedTimestamp() >= timestamp || leader == null) {
      continuation.run();
      return;
    }
    node.sendRequest(
        leader,
        new Request.CloseTimestamp(group.getGroupId(), timestamp),
        response -> {
          if (!(response instanceof Response.Closed closed) || server.getCopy().isDiscarded()) {
            continuation.run();
            return;
          }
          group
              .waitList()
              .waitUntil(
                  new Call(_ -> continuation.run(), node.getMonotonicNanos()),
                  () -> group.replica().getAppliedIndex() >= closed.index(),
                  () -> {
                    server.getCopy().recordClosed(closed);
                    continuation.run();
                  });
        });
  }

  private static ChangeView openView(
      GroupServer server, List<Span> spans, long afterTimestamp, long timestamp) {
    GroupContext group = server.getContext();
    if (server.getCopy().isDiscarded()
        || server.getCopy().getClosedTimestamp() < timestamp
        || !spans.stream().allMatch(group.replica().getDescriptor()::containsSpan)) {
      return new ChangeView.Absent();
    }
    return afterTimestamp < group.getLimits().collectionThreshold()
        ? new ChangeView.Collected(group.getGroupId())
        : new ChangeView.Open(
            group.replica().getStore().openScanView(),
            group.state().getChanges().findKeys(afterTimestamp, timestamp));
  }
}
