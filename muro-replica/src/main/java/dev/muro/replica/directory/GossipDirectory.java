package dev.muro.replica.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.net.PeerGrid;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.replica.directory.DirectoryProtocol.Announce;
import dev.muro.replica.directory.DirectoryProtocol.Cache;
import dev.muro.replica.directory.DirectoryProtocol.Fetch;
import dev.muro.replica.directory.DirectoryProtocol.GetDigest;
import dev.muro.replica.directory.DirectoryProtocol.Request;
import dev.muro.replica.directory.DirectoryProtocol.Response;
import dev.muro.replica.directory.DirectoryProtocol.RouteVersion;
import dev.muro.storage.Store;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The directory of one node: announcements, pull-based anti-entropy and a cache in the store. */
public final class GossipDirectory implements GroupDirectory {
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** A write of the cache encodes all routes and flushes the store, so writes are spaced. */
  private static final long CACHE_INTERVAL_NANOS_PER_GROUP = MILLISECONDS.toNanos(50);

  private static final Codec<Cache> CACHE_CODEC = Codec.ofStored(Cache.class);
  private static final Bytes CACHE_KEY = StoreKeys.encodeNodeKey(Bytes.ofUtf8("directory"));

  private final Environment environment;
  private final Store store;
  private final Transport transport;
  private final PeerGrid grid;

  private final RouteTable table;
  private final Rpc<Request, Response> rpc;
  private final List<Consumer<Layout>> listeners = new ArrayList<>();
  private final Set<NodeId> runningRefreshes = new LinkedHashSet<>();

  /** The latest answer of each peer that this process has fetched from. */
  private final Map<NodeId, List<PendingMove>> pendingMovesByPeer = new LinkedHashMap<>();

  private volatile Layout layout;
  private boolean notificationScheduled;
  private boolean cacheStale;
  private long nextCacheWriteNanos = Long.MIN_VALUE;

  /** Creates a directory from {@code initialRoutes} and the cache in {@code store}. */
  public GossipDirectory(
      Environment environment,
      Transport transport,
      Store store,
      PeerGrid grid,
      List<GroupRoute> initialRoutes) {
    this.environment = environment;
    this.store = store;
    this.transport = transport;
    this.grid = grid;

    table = new RouteTable(initialRoutes);
    table.merge(readCachedRoutes(store));
    layout = table.getLayout();
    rpc =
        new Rpc<>(
            environment,
            transport,
            Service.DIRECTORY,
            Codec.of(Request.class),
            Codec.of(Response.class));
  }

  /** Returns the routes with which a directory on {@code store} starts. */
  public static List<GroupRoute> readCachedRoutes(StoreReader store) {
    Bytes cache = store.get(CACHE_KEY);
    return cache == null ? List.of() : CACHE_CODEC.decode(cache).routes();
  }

  public static void writeCachedRoutes(WriteBatch batch, List<GroupRoute> routes) {
    batch.put(CACHE_KEY, CACHE_CODEC.encode(new Cache(routes)));
  }

  /** Starts answering peers. */
  public void start(Supplier<List<PendingMove>> pendingMoves) {
    rpc.serve(
        (source, request) ->
            CompletableFuture.completedFuture(answer(source, request, pendingMoves)));
  }

  private Response answer(
      NodeId source, Request request, Supplier<List<PendingMove>> pendingMoves) {
    List<GroupRoute> routes =
        switch (request) {
          case GetDigest _ -> List.of();
          case Fetch fetch -> findNewerRoutes(fetch.knownVersions());
          case Announce announce -> {
            mergeRoutesFrom(source, announce.routes());
            yield List.of();
          }
        };
    return new Response(
        table.getDigest(), routes, request instanceof Fetch ? pendingMoves.get() : List.of());
  }

  private List<GroupRoute> findNewerRoutes(List<RouteVersion> knownVersions) {
    Map<GroupId, RouteVersion> versions = new LinkedHashMap<>();
    knownVersions.forEach(version -> versions.put(version.groupId(), version));
    List<GroupRoute> newer = new ArrayList<>();
    for (GroupRoute route : table.getNewestRoutes()) {
      RouteVersion known = versions.get(route.getGroupId());
      if (known == null
          || known.generation() < route.descriptor().generation()
          || known.leaderTerm() < route.leaderTerm()) {
        newer.add(route);
      }
    }
    return newer;
  }

  @Override
  public Layout getLayout() {
    return layout;
  }

  /** Returns the newest known route, which the layout may not show yet, or null. */
  public @Nullable GroupRoute findNewestRoute(GroupId groupId) {
    return table.findNewest(groupId);
  }

  public List<GroupRoute> listNewestRoutes() {
    return table.getNewestRoutes();
  }

  /** Like {@link #findNewestRoute}, but follows merges. */
  public @Nullable GroupRoute findNewestOrSuccessor(GroupId groupId) {
    return table.findNewestOrSuccessor(groupId);
  }

  /** Returns whether {@code groupId} is known to have been merged into another group. */
  public boolean isMerged(GroupId groupId) {
    return table.isMerged(groupId);
  }

  @Override
  public void mergeRoutes(List<GroupRoute> routes) {
    if (!table.merge(routes)) {
      return;
    }
    layout = table.getLayout();
    cacheStale = true;
    // Deferred, because the caller may be in the middle of applying an entry.
    if (!notificationScheduled) {
      notificationScheduled = true;
      environment.loop().execute(this::notifyListeners);
    }
  }

  private void notifyListeners() {
    notificationScheduled = false;
    List.copyOf(listeners).forEach(listener -> listener.accept(layout));
  }

  /** Merges {@code routes}, and asks {@code source} for the other half of any incomplete split. */
  public void mergeRoutesFrom(NodeId source, List<GroupRoute> routes) {
    mergeRoutes(routes);
    if (!table.isConsistent()) {
      refreshFrom(source);
    }
  }

  /** Merges {@code routes} and sends them to every other node, without retries. */
  public void announceRoutes(List<GroupRoute> routes) {
    mergeRoutes(routes);
    rpc.sendToAll(
        grid.getTopology().getNodeIds().stream()
            .filter(node -> !node.equals(grid.getSelf()))
            .toList(),
        new Announce(routes),
        TrafficClass.CONTROL);
  }

  @Override
  public void updateLeader(GroupId groupId, NodeId leader, long term) {
    GroupRoute known = table.findNewest(groupId);
    if (known != null && term > known.leaderTerm()) {
      mergeRoutes(List.of(new GroupRoute(known.descriptor(), leader, term)));
    }
  }

  @Override
  public void refreshFrom(NodeId peer) {
    if (runningRefreshes.add(peer)) {
      environment.loop().detach(fetchFrom(peer).thenRun(() -> runningRefreshes.remove(peer)));
    }
  }

  /** Returns whether this process has merged the routes of {@code peer} at least once. */
  public boolean hasFetchedFrom(NodeId peer) {
    return pendingMovesByPeer.containsKey(peer);
  }

  /**
   * Returns whether this process has merged the routes of every reachable node. Otherwise it asks
   * for them.
   */
  public boolean pollReachableNodes() {
    List<NodeId> awaited =
        grid.getTopology().getNodeIds().stream()
            .filter(node -> transport.isReachable(node) && !hasFetchedFrom(node))
            .toList();
    awaited.forEach(this::refreshFrom);
    return awaited.isEmpty();
  }

  /** Returns the moves of {@code groupId} that the fetched peers have reported. */
  public List<PendingMove> listPendingMoves(GroupId groupId) {
    return pendingMovesByPeer.values().stream()
        .flatMap(List::stream)
        .filter(move -> move.groupId().equals(groupId))
        .toList();
  }

  /** Fetches from {@code nodes} in parallel. The result is the number of them that answered. */
  public CompletableFuture<Integer> fetchFromAll(List<NodeId> nodes) {
    CompletableFuture<Integer> answerCount = CompletableFuture.completedFuture(0);
    for (NodeId node : nodes) {
      answerCount =
          answerCount.thenCombine(fetchFrom(node), (count, answered) -> count + (answered ? 1 : 0));
    }
    return answerCount;
  }

  private CompletableFuture<Boolean> fetchFrom(NodeId peer) {
    return call(peer, new Fetch(table.getNewestRoutes().stream().map(RouteVersion::of).toList()))
        .handle(
            (response, failure) -> {
              if (failure == null) {
                mergeRoutes(response.routes());
                pendingMovesByPeer.put(peer, response.pendingMoves());
              }
              return failure == null;
            });
  }

  /** Compares digests with one random neighbor, and fetches from it if they differ. */
  public void runAntiEntropy() {
    List<NodeId> neighbors = List.copyOf(grid.getNeighbors());
    if (neighbors.isEmpty()) {
      return;
    }
    NodeId peer = neighbors.get(environment.random().nextInt(neighbors.size()));
    environment
        .loop()
        .detach(
            call(peer, new GetDigest())
                .thenAccept(
                    response -> {
                      if (response.digest() != table.getDigest()) {
                        refreshFrom(peer);
                      }
                    }));
  }

  /** Like {@link #writeCache}, unless the last write was too recent. */
  public boolean writeCacheIfDue() {
    return environment.clock().getMonotonicNanos() >= nextCacheWriteNanos && writeCache();
  }

  /** Writes the routes to the store if they have changed, and returns whether they had. */
  public boolean writeCache() {
    if (!cacheStale) {
      return false;
    }
    cacheStale = false;
    nextCacheWriteNanos =
        environment.clock().getMonotonicNanos()
            + CACHE_INTERVAL_NANOS_PER_GROUP * layout.getRoutes().size();
    WriteBatch batch = store.createBatch();
    writeCachedRoutes(batch, table.getNewestRoutes());
    store.write(batch);
    return true;
  }

  @Override
  public void addListener(Consumer<Layout> listener) {
    listeners.add(listener);
  }

  private CompletableFuture<Response> call(NodeId peer, Request request) {
    return rpc.call(
        peer,
        request,
        TrafficClass.FOREGROUND,
        REQUEST_TIMEOUT_NANOS + transport.getRttNanos(peer));
  }
}
