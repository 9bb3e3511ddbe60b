package dev.muro.server.status;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.Membership;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.common.SqlState;
import dev.muro.engine.advisory.AdvisoryLockService;
import dev.muro.engine.advisory.LockQueue;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.pgwire.engine.ClientSession;
import dev.muro.pgwire.engine.LocalSessionDirectory;
import dev.muro.pgwire.engine.SessionDirectory;
import dev.muro.schema.lease.OpenTransactions;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.server.status.SessionReport.RewriteWait;
import dev.muro.txn.LockInspector;
import dev.muro.txn.lock.HolderReport;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockMode;
import dev.muro.txn.protocol.TransactionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/** Lists the sessions and locks of all nodes, and forwards signals to a session's node. */
public final class SessionService implements SessionDirectory {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** What a report has besides the lock waits. */
  enum Scope {
    /** The sessions that are not idle, or that hold a lock. */
    BUSY_SESSIONS,
    ALL_SESSIONS,
    /** As {@link #BUSY_SESSIONS}, with one held lock for each holder, key space and mode. */
    HELD_LOCKS
  }

  sealed interface Request {
    record ListSessions(Scope scope) implements Request {}

    record Signal(int processId, boolean terminates) implements Request {}
  }

  private final ClusterTopology topology;
  private final Executor executor;
  private final LockInspector locks;
  private final AdvisoryLockService advisoryLocks;
  private final OpenTransactions openTransactions;
  private final RewriteService rewrites;
  private final LocalSessionDirectory local;
  private final SiteGather<Request, SessionReport> gather;

  /** Starts to answer other nodes. */
  public SessionService(
      PeerContext peers,
      LockInspector locks,
      AdvisoryLockService advisoryLocks,
      OpenTransactions openTransactions,
      RewriteService rewrites) {
    this.openTransactions = openTransactions;
    this.rewrites = rewrites;
    this.advisoryLocks = advisoryLocks;
    this.topology = peers.topology();
    this.executor = peers.executor();
    this.locks = locks;
    local = new LocalSessionDirectory(Membership.getReusableIndex(peers.environment().nodeId()));
    gather =
        new SiteGather<>(
            peers,
            new SiteGather.Protocol<>(
                Service.SESSIONS,
                Codec.of(Request.class),
                Codec.of(SessionReport.class),
                TIMEOUT,
                SessionReport::mergeReports),
            this::handleRequest);
  }

  @Override
  public int allocateProcessId() {
    return local.allocateProcessId();
  }

  @Override
  public void addSession(int processId, ClientSession session) {
    local.addSession(processId, session);
  }

  @Override
  public void removeSession(int processId) {
    local.removeSession(processId);
  }

  @Override
  public boolean signalSession(int processId, boolean terminates) {
    NodeId node = findNode(processId).map(NodeInfo::id).orElse(null);
    return node != null
        && Futures.await(
                gather
                    .callNode(
                        node, new Request.Signal(processId, terminates), TrafficClass.FOREGROUND)
                    .exceptionally(
                        failure -> {
                          throw new MuroException(
                              SqlState.CANNOT_CONNECT_NOW,
                              "cannot reach node "
                                  + topology.getNode(node).name()
                                  + " of PID "
                                  + processId,
                              failure);
                        }))
            .isSignalled();
  }

  @Override
  public List<ClientSession.Activity> listActivities() {
    return gatherReport(Scope.ALL_SESSIONS).value().activities();
  }

  /** Blocks. */
  Gathered<SessionReport> gatherReport(Scope scope) {
    return gather
        .gatherSites(new Request.ListSessions(scope))
        .mapValue(reports -> SessionReport.mergeReports(List.copyOf(reports.values())));
  }

  private CompletableFuture<SessionReport> handleRequest(Request request) {
    return switch (request) {
      case Request.ListSessions(Scope scope) -> {
        List<HolderReport> holders = locks.listLockHolders(scope == Scope.HELD_LOCKS);
        Map<TransactionId, BooleanSupplier> signals = new LinkedHashMap<>();
        locks.visitTransactions(signals::put);
        yield CompletableFuture.supplyAsync(() -> createReport(scope, holders, signals), executor);
      }
      case Request.Signal(int processId, boolean terminates) ->
          CompletableFuture.supplyAsync(
              () ->
                  new SessionReport(
                      List.of(),
                      List.of(),
                      List.of(),
                      List.of(),
                      List.of(),
                      local.signalSession(processId, terminates),
                      List.of()),
              executor);
    };
  }

  private SessionReport createReport(
      Scope scope, List<HolderReport> holders, Map<TransactionId, BooleanSupplier> signals) {
    Map<BooleanSupplier, Integer> processIds = local.mapProcessIds();
    List<SessionReport.Owner> owners = new ArrayList<>();
    Set<Integer> ownerIds = new HashSet<>();
    signals.forEach(
        (transaction, signal) -> {
          Integer processId = processIds.get(signal);
          if (processId != null) {
            owners.add(new SessionReport.Owner(transaction, processId));
            ownerIds.add(processId);
          }
        });
    LockQueue claims = advisoryLocks.listLocalClaims();
    claims.granted().forEach(claim -> ownerIds.add(claim.processId()));
    List<ClientSession.Activity> activities =
        local.listActivities().stream()
            .filter(
                activity ->
                    scope == Scope.ALL_SESSIONS
                        || !activity.state().equals("idle")
                        || ownerIds.contains(activity.processId()))
            .toList();
    return new SessionReport(
        activities,
        owners,
        holders.stream().map(SessionService::dropSimilarLocks).toList(),
        claims.granted(),
        claims.waiting(),
        false,
        listRewriteWaits(processIds));
  }

  private List<RewriteWait> listRewriteWaits(Map<BooleanSupplier, Integer> processIds) {
    List<RewriteWait> waits = new ArrayList<>();
    Function<Boolean, ObjLongConsumer<BooleanSupplier>> createVisitor =
        isBlocker ->
            (signal, phaseVersion) -> {
              Integer processId = processIds.get(signal);
              if (processId != null) {
                waits.add(new RewriteWait(processId, phaseVersion, isBlocker));
              }
            };
    openTransactions.visitBlockers(createVisitor.apply(true));
    rewrites.visitWaiters(createVisitor.apply(false));
    return waits;
  }

  private static HolderReport dropSimilarLocks(HolderReport holder) {
    record LockKind(int keySpaceId, LockMode mode) {}
    Map<LockKind, Lock> distinct = new LinkedHashMap<>();
    holder
        .heldLocks()
        .forEach(
            lock ->
                distinct.putIfAbsent(
                    new LockKind(RelationIndex.getKeySpaceId(lock.range().start()), lock.mode()),
                    lock));
    return new HolderReport(
        holder.transaction(),
        List.copyOf(distinct.values()),
        holder.blockers(),
        holder.awaitedKey());
  }

  Optional<NodeInfo> findNode(int processId) {
    int index = LocalSessionDirectory.getNodeIndex(processId);
    return topology.getNodes().stream()
        .filter(node -> Membership.getReusableIndex(node.id()) == index)
        .findFirst();
  }
}
