package dev.muro.replica.host.lifecycle;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.net.Transport;
import dev.muro.raft.host.MultiRaft;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.directory.GossipDirectory;
import dev.muro.replica.host.NodeContext;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tracks whether this node has caught up since its start. A node that started with an empty store
 * records that, so that recovery knows of the loss until then, also across restarts.
 */
public final class CatchUpTracker {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final Bytes KEY = StoreKeys.encodeNodeKey(Bytes.ofUtf8("disk-lost"));
  private static final Bytes LOST = Bytes.of(1);
  private static final Bytes NOT_LOST = Bytes.of(0);

  private final NodeContext context;
  private final MultiRaft raft;
  private final ReplicaSet replicas;
  private final Transport transport;
  private final CompletableFuture<Void> layoutFetch = new CompletableFuture<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private boolean stopped;

  /** Must precede every other write of a replica to the store. */
  public CatchUpTracker(
      NodeContext context, MultiRaft raft, ReplicaSet replicas, Transport transport) {
    this.context = context;
    this.raft = raft;
    this.replicas = replicas;
    this.transport = transport;
    raft.setDiskLost(isDiskLost(context.store()));
    writeState(raft.isDiskLost());
  }

  /** Returns whether the node of {@code store} started without data and has not caught up since. */
  public static boolean isDiskLost(StoreReader store) {
    Bytes state = store.get(KEY);
    return state == null ? StoredReplica.readAll(store).isEmpty() : state.equals(LOST);
  }

  public static void writeDiskLost(WriteBatch batch, boolean diskLost) {
    batch.put(KEY, diskLost ? LOST : NOT_LOST);
  }

  /** Polls until this node has the current layout, and an intact replica in all its groups. */
  public void pollProgress() {
    if (stopped) {
      return;
    }
    if (!layoutFetch.isDone() && fetchLayout()) {
      layoutFetch.complete(null);
    }
    if (!layoutFetch.isDone() || !listRecoveringGroups().isEmpty()) {
      context.schedule(POLL_INTERVAL_NANOS, this::pollProgress);
    } else {
      clearDiskLost();
      completion.complete(null);
    }
  }

  public void stop() {
    stopped = true;
  }

  /** Records that this node has caught up, or that its cluster is new and so has lost nothing. */
  public void clearDiskLost() {
    if (raft.isDiskLost()) {
      writeState(false);
      context.background().continueOrHalt(context.flusher().flush(), () -> raft.setDiskLost(false));
    }
  }

  private void writeState(boolean diskLost) {
    WriteBatch batch = context.store().createBatch();
    writeDiskLost(batch, diskLost);
    context.store().write(batch);
  }

  public CompletableFuture<Void> getCompletion() {
    return completion;
  }

  public CompletableFuture<Void> getLayoutFetch() {
    return layoutFetch;
  }

  /**
   * Returns the groups that list this node as a voter, and whose replica here is missing or not
   * intact.
   */
  public List<GroupId> listRecoveringGroups() {
    return context.directory().getLayout().getRoutes().stream()
        .filter(route -> route.descriptor().voters().contains(context.self()))
        .map(GroupRoute::getGroupId)
        .filter(
            groupId -> {
              HostedReplica replica = replicas.findActiveReplica(groupId);
              return replica == null || !replica.getRaftGroup().isIntact();
            })
        .toList();
  }

  /**
   * Returns whether a majority of the system group's voters, and all reachable ones, have sent
   * their routes.
   */
  private boolean fetchLayout() {
    GossipDirectory directory = context.directory();
    List<NodeId> voters =
        Objects.requireNonNull(directory.findNewestRoute(GroupDescriptor.SYSTEM_GROUP))
            .descriptor()
            .voters();
    List<NodeId> silent =
        voters.stream().filter(voter -> !directory.hasFetchedFrom(voter)).toList();
    List<NodeId> awaited = silent.stream().filter(transport::isReachable).toList();
    awaited.forEach(directory::refreshFrom);
    return awaited.isEmpty()
        && 2 * silent.size() < voters.size()
        && directory.getLayout().getRoutes().stream().allMatch(InitialLayout::hasStarted);
  }
}
