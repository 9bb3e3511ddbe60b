package dev.muro.txn.server.mirror;

import dev.muro.common.GroupId;
import dev.muro.storage.Store;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupServer;
import dev.muro.txn.server.WaitList;
import dev.muro.txn.server.commit.PendingWrites;
import dev.muro.txn.server.read.CacheLoads;
import dev.muro.txn.server.read.DirectReadPermit;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Feeds mirrors under this node's read leases. The feeds outlive a replica, since its leader takes
 * this node's answer to a revocation for theirs too.
 */
public final class ReadLeaseMirrors {

  private final NodeServices node;
  private final Store store;
  private final CacheLoads loads;
  private final Map<GroupId, GroupServer> servers;
  private final Map<GroupId, Source> sources = new LinkedHashMap<>();

  private final class Source implements MirrorSource {
    final GroupId groupId;
    final WaitList revocations = new WaitList(node);
    final MirrorFeeds feeds;

    Source(GroupId groupId) {
      this.groupId = groupId;
      feeds = new MirrorFeeds(node, store, loads, this, revocations::wakeWaiters);
    }

    @Override
    public DirectReadPermit.@Nullable Terms refreshTerms() {
      GroupServer server = servers.get(groupId);
      return server == null ? null : server.getCopy().getLeaseHolder().refreshTerms();
    }

    @Override
    public boolean reserveLease(long untilNanos) {
      GroupServer server = servers.get(groupId);
      return server != null && server.getCopy().getLeaseHolder().isLeasedUntil(untilNanos);
    }

    @Override
    public @Nullable PendingWrites getPendingWrites() {
      return null;
    }
  }

  public ReadLeaseMirrors(
      NodeServices node, Store store, CacheLoads loads, Map<GroupId, GroupServer> servers) {
    this.node = node;
    this.store = store;
    this.loads = loads;
    this.servers = servers;
  }

  public MirrorFeeds getFeeds(GroupId groupId) {
    return sources.computeIfAbsent(groupId, Source::new).feeds;
  }

  /** Answers {@code call} with {@code response} once no mirror of {@code groupId} has a lease. */
  public void replyWhenRevoked(GroupId groupId, Call call, Response response) {
    Source source = sources.computeIfAbsent(groupId, Source::new);
    source.revocations.waitUntil(call, source.feeds::revokeLeases, () -> call.sendReply(response));
  }

  public void runTick() {
    sources.values().forEach(source -> source.feeds.runTick());
    sources.values().removeIf(source -> source.feeds.isEmpty());
  }
}
