package dev.muro.server.status;

import dev.muro.allocator.FragmentView;
import dev.muro.allocator.StoredRelation;
import dev.muro.allocator.moves.MoveRecord;
import dev.muro.allocator.search.CapacityPlan;
import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeInfo;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import dev.muro.engine.advisory.AdvisoryLockService;
import dev.muro.jobs.JobRecord;
import dev.muro.pgwire.engine.ClientSession;
import dev.muro.planner.workload.StatementRegistry;
import dev.muro.planner.workload.StatementSummary;
import dev.muro.server.DataServices;
import dev.muro.types.ClusterAccess;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** The {@link AdminService} of a running node, which also answers the monitoring functions. */
public final class ClusterAdminService implements AdminService, ClusterAccess {
  /**
   * A query calls {@code pg_blocking_pids} for each session, and asks the nodes once in this time.
   */
  private static final Duration MAX_WAIT_GRAPH_AGE = Duration.ofSeconds(1);

  private final PeerContext peers;
  private final ClusterTopology topology;
  private final DataServices data;
  private final FragmentView fragments;
  private final LoadService load;
  private final StatementService statements;
  private final SessionService sessions;
  private final CachedResult<WaitGraph> waits;
  private volatile RelationIndex relations = new RelationIndex(Catalog.EMPTY);

  /** Starts to answer other nodes. */
  public ClusterAdminService(
      PeerContext peers,
      DataServices data,
      StatementRegistry registry,
      AdvisoryLockService advisoryLocks) {
    this.peers = peers;
    this.topology = peers.topology();
    this.data = data;
    fragments =
        new FragmentView(
            peers.environment().loop(),
            topology,
            data.replicas().getDirectory(),
            data.replicas().getAdmin());
    load = new LoadService(peers, data.status());
    statements = new StatementService(peers, registry);
    sessions =
        new SessionService(
            peers, data.locks(), advisoryLocks, data.leases().openTransactions(), data.rewrites());
    waits =
        new CachedResult<>(
            peers.environment().clock(),
            MAX_WAIT_GRAPH_AGE,
            () -> new WaitGraph(sessions.gatherReport(SessionService.Scope.BUSY_SESSIONS).value()));
  }

  public SessionService getSessions() {
    return sessions;
  }

  /**
   * Ends the interval of the reported rates and percentiles. One thread calls it every few seconds.
   */
  public void measureLoad() {
    load.measureLoad();
  }

  @Override
  public ClusterOverview fetchOverview() {
    Map<SiteId, SiteReport> reports = load.gatherReports();
    return ClusterOverview.combineReports(
        topology, data.replicas().getDirectory().getLayout(), reports);
  }

  @Override
  public List<FragmentView.Part> listFragments() {
    return FragmentView.listParts(
        indexRelations().getRelations(), data.replicas().getDirectory().getLayout());
  }

  @Override
  public List<String> listUnreachableNodeNames() {
    return topology.getNodes().stream()
        .filter(node -> !peers.transport().isReachable(node.id()))
        .map(NodeInfo::name)
        .toList();
  }

  @Override
  public List<FragmentView.Row> describeFragments(List<FragmentView.Part> parts) {
    return Futures.await(fragments.describeParts(parts));
  }

  @Override
  public Map<String, String> mapIndexOwners() {
    Map<String, String> owners = new HashMap<>();
    indexCachedRelations()
        .getCatalog()
        .tables()
        .values()
        .forEach(table -> table.indexes().forEach(index -> owners.put(index.name(), table.name())));
    return owners;
  }

  @Override
  public List<MoveRecord> listMoves() {
    return Futures.await(data.moves().listMoves());
  }

  @Override
  public Gathered<Map<String, List<StatementSummary>>> listStatementsBySite(int maxCountPerNode) {
    return statements.listStatementsBySite(maxCountPerNode);
  }

  @Override
  public List<String> explainStatement(long fingerprint, String siteName) {
    return statements.explainStatement(fingerprint, siteName);
  }

  @Override
  public Gathered<List<SessionInfo>> listSessions(boolean includesIdle, IntPredicate controlsUser) {
    return sessions
        .gatherReport(
            includesIdle ? SessionService.Scope.ALL_SESSIONS : SessionService.Scope.BUSY_SESSIONS)
        .mapValue(report -> describeSessions(report, controlsUser));
  }

  private List<SessionInfo> describeSessions(SessionReport report, IntPredicate controlsUser) {
    WaitGraph graph = new WaitGraph(report);
    List<SessionInfo> rows = new ArrayList<>();
    for (ClientSession.Activity activity : report.activities()) {
      int processId = activity.processId();
      Bytes awaitedKey = graph.findAwaitedKey(processId);
      SessionInfo row =
          new SessionInfo(
              activity,
              sessions.findNode(processId).map(NodeInfo::name).orElse(null),
              graph.listBlockers(processId),
              awaitedKey == null ? null : indexCachedRelations().findRelationName(awaitedKey));
      rows.add(controlsUser.test(activity.userId()) ? row : row.hideQuery());
    }
    return rows;
  }

  @Override
  public boolean signalSession(int processId, boolean terminates) {
    return sessions.signalSession(processId, terminates);
  }

  @Override
  public List<JobRecord> listJobs() {
    return data.backups().describeJobs();
  }

  @Override
  public void controlJob(long jobId, JobCommand command) {
    switch (command) {
      case PAUSE -> data.jobs().pauseJob(jobId);
      case RESUME -> data.jobs().resumeJob(jobId);
      case CANCEL -> data.jobs().cancelJob(jobId);
    }
  }

  @Override
  public List<CapacityPlan.Headroom> listHeadrooms() {
    return Futures.await(data.allocatorControl().listHeadrooms());
  }

  @Override
  public ClusterTopology getTopology() {
    return topology;
  }

  @Override
  public List<Integer> listBlockingProcessIds(int processId, Instant statementTime) {
    return waits.getValueSince(statementTime).listBlockers(processId);
  }

  @Override
  public long estimateRelationBytes(long relationOid, ClusterAccess.SizeScope scope) {
    RelationIndex index = indexRelations();
    return index
        .findRelationName(relationOid)
        .map(name -> estimateBytes(index.listKeySpaces(name, scope)))
        .orElse(0L);
  }

  @Override
  public long estimateDatabaseBytes() {
    return estimateBytes(indexRelations().getRelations());
  }

  private long estimateBytes(List<StoredRelation> keySpaces) {
    long totalBytes = 0;
    for (FragmentView.Row row : Futures.await(fragments.listFragments(keySpaces))) {
      if (row.sizeBytes() == null) {
        throw new MuroException(
            SqlState.CANNOT_CONNECT_NOW,
            "fragment %s of \"%s\" did not report its size"
                .formatted(row.fragmentId(), row.tableName()));
      }
      totalBytes += row.sizeBytes();
    }
    return totalBytes;
  }

  private RelationIndex indexRelations() {
    return indexCatalog(data.leases().catalog().requireKnownCatalog().catalog());
  }

  /** Never fails, so that locks can be shown during an outage of the system group. */
  RelationIndex indexCachedRelations() {
    return indexCatalog(data.catalogStore().getCache().getCatalog());
  }

  private RelationIndex indexCatalog(Catalog catalog) {
    RelationIndex index = relations;
    if (index.getCatalog().version() != catalog.version()) {
      index = new RelationIndex(catalog);
      relations = index;
    }
    return index;
  }
}
