package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.FragmentView;
import dev.muro.allocator.KeyColumn;
import dev.muro.allocator.StoredRelation;
import dev.muro.allocator.moves.MoveRecord;
import dev.muro.allocator.moves.MoveSubject;
import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.Assignment;
import dev.muro.allocator.search.CapacityPlan;
import dev.muro.allocator.search.Decision;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.DiskSpace;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.common.resource.DurationHistogram;
import dev.muro.jobs.JobRecord;
import dev.muro.pgwire.engine.ClientSession;
import dev.muro.planner.workload.StatementSummary;
import dev.muro.raft.NodeHealth;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.server.status.AdminService;
import dev.muro.server.status.ClientLoad;
import dev.muro.server.status.ClusterOverview;
import dev.muro.server.status.Gathered;
import dev.muro.server.status.NodeStatus;
import dev.muro.server.status.SessionInfo;
import dev.muro.server.status.SiteReport;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A cluster of 1,000 nodes in 40 sites, with 5,000 groups, 2,000 moves and 20,000 sessions. One
 * site has 60% of the load, and one node does not answer.
 */
final class SyntheticAdminService implements AdminService {
  static final SiteId HOT_SITE = new SiteId(7);
  static final NodeId DEAD_NODE = new NodeId(777);

  private static final int SITE_COUNT = 40;
  private static final int NODE_COUNT = 1000;
  private static final int GROUP_COUNT = 5000;

  private volatile boolean isHotSiteIsolated;
  private final ClusterTopology topology =
      ClusterTopology.createUniform(SITE_COUNT, NODE_COUNT / SITE_COUNT);
  private final StoredRelation accounts =
      new StoredRelation(
          "accounts",
          300,
          List.of(new KeyColumn("id", SqlType.INT8, false, false)),
          List.of("id", "balance"),
          List.of());
  private final Layout layout =
      new Layout(1, IntStream.range(0, GROUP_COUNT).mapToObj(this::createRoute).toList());

  private GroupRoute createRoute(int index) {
    Span span =
        new Span(
            index == 0 ? Span.ALL.start() : createKey(index),
            index == GROUP_COUNT - 1 ? Span.ALL.end() : createKey(index + 1));
    List<NodeId> voters =
        IntStream.of(0, 100, 200)
            .mapToObj(offset -> new NodeId((index + offset) % NODE_COUNT + 1))
            .toList();
    return new GroupRoute(
        new GroupDescriptor(new GroupId(index + 1), 1, List.of(span), voters, List.of()),
        voters.getFirst(),
        1);
  }

  private Bytes createKey(long groupIndex) {
    return StorageKeys.createKey(accounts.keySpaceId(), KeyCodec.encode(groupIndex * 1000));
  }

  void isolateHotSite() {
    isHotSiteIsolated = true;
  }

  @Override
  public ClusterOverview fetchOverview() {
    Map<SiteId, SiteReport> reports = new LinkedHashMap<>();
    for (SiteId site : topology.getSites()) {
      reports.put(
          site,
          SiteReport.mergeReports(
              topology.getNodesOf(site).stream()
                  .filter(
                      node ->
                          !node.equals(DEAD_NODE) && (!isHotSiteIsolated || site.equals(HOT_SITE)))
                  .map(this::createReport)
                  .toList()));
    }
    return ClusterOverview.combineReports(topology, layout, reports);
  }

  private SiteReport createReport(NodeId node) {
    boolean isHot = topology.getSiteOf(node).equals(HOT_SITE);
    double readsPerSecond = isHot ? 720 : 12.3;
    ClientLoad load =
        new ClientLoad(
            readsPerSecond,
            readsPerSecond / 7.5,
            new DurationHistogram(Collections.nCopies(15, 9L), List.of()),
            new DurationHistogram(Collections.nCopies(23, 9L), List.of()),
            isHot ? 2 : 0,
            isHot ? 12.0 : null);
    NodeStatus status =
        new NodeStatus(
            15,
            5,
            0,
            false,
            0,
            GROUP_COUNT,
            GROUP_COUNT,
            0,
            0,
            DiskSpace.AVAILABLE,
            NodeHealth.HEALTHY,
            1 << 29,
            0,
            List.of(),
            false);
    return new SiteReport(
        List.of(
            new SiteReport.Node(
                node,
                status,
                isHot ? 0.7 : 0.1,
                load.computeSummary(),
                isHot ? Map.of(topology.getNode(DEAD_NODE).name(), 4321L) : Map.of())),
        load,
        topology.getSites().stream()
            .map(
                site ->
                    new SiteReport.Link(
                        site,
                        (20L + site.value()) * 1_000_000,
                        40 * readsPerSecond * (1 + site.value() % 5)))
            .toList());
  }

  @Override
  public List<FragmentView.Part> listFragments() {
    return FragmentView.listParts(List.of(accounts), layout);
  }

  @Override
  public List<FragmentView.Row> describeFragments(List<FragmentView.Part> fragments) {
    assertThat(fragments)
        .as("groups that one page asks for their sizes")
        .hasSizeLessThanOrEqualTo(50);
    return fragments.stream()
        .map(
            part ->
                new FragmentView.Row(
                    "",
                    accounts.name(),
                    accounts.formatPredicate(part.segment().span()),
                    accounts.columnNames(),
                    List.of("s0", "s4", "s8"),
                    "s0",
                    1L << 30,
                    part.segment().route().getGroupId(),
                    List.of()))
        .toList();
  }

  @Override
  public Map<String, String> mapIndexOwners() {
    return Map.of();
  }

  @Override
  public List<MoveRecord> listMoves() {
    return IntStream.range(0, 2000)
        .mapToObj(
            index -> {
              GroupRoute route = layout.getRoutes().get(index);
              Action action =
                  new Action.Reassign(
                      new Assignment(route.leader(), route.descriptor().voters(), List.of()));
              return new MoveRecord(
                  index,
                  new Decision(
                      route.getGroupId(), Decision.Kind.LEADER, action, "reason " + index, 713),
                  MoveRecord.State.DONE,
                  0,
                  1,
                  2,
                  "",
                  708.0,
                  new MoveSubject("a,b", "accounts: id >= " + index, route.descriptor().spans()),
                  null);
            })
        .toList();
  }

  @Override
  public Gathered<Map<String, List<StatementSummary>>> listStatementsBySite(int maxCountPerNode) {
    return new Gathered<>(Map.of(), listUnreachableNodeNames());
  }

  @Override
  public List<String> listUnreachableNodeNames() {
    return List.of(topology.getNode(DEAD_NODE).name());
  }

  @Override
  public List<String> explainStatement(long fingerprint, String siteName) {
    return List.of();
  }

  /** Session 15000 waits for session 19999. */
  @Override
  public Gathered<List<SessionInfo>> listSessions(boolean includesIdle, IntPredicate controlsUser) {
    return new Gathered<>(createSessions(), listUnreachableNodeNames());
  }

  private static List<SessionInfo> createSessions() {
    return IntStream.rangeClosed(1, 20_000)
        .mapToObj(
            processId ->
                new SessionInfo(
                    new ClientSession.Activity(
                        processId,
                        "muro",
                        "teller",
                        1,
                        "",
                        "10.0.0.1",
                        "active",
                        1,
                        null,
                        null,
                        "SELECT 1 -- comment\n+ 1"),
                    "s0-1",
                    processId == 15_000 ? List.of(19_999) : List.of(),
                    "accounts"))
        .toList();
  }

  @Override
  public boolean signalSession(int processId, boolean terminates) {
    return false;
  }

  @Override
  public List<JobRecord> listJobs() {
    throw new MuroException(SqlState.CANNOT_CONNECT_NOW, "the system group is unavailable");
  }

  @Override
  public void controlJob(long jobId, JobCommand command) {
    throw new MuroException(SqlState.CANNOT_CONNECT_NOW, "the system group is unavailable");
  }

  @Override
  public List<CapacityPlan.Headroom> listHeadrooms() {
    SiteId standby = topology.getSites().getFirst();
    return List.of(
        new CapacityPlan.Headroom(
            HOT_SITE,
            20_000,
            new CapacityPlan.Limit(topology.getNodesOf(HOT_SITE).getFirst(), 62_000),
            standby,
            new CapacityPlan.Limit(topology.getNodesOf(standby).getFirst(), 18_000)));
  }

  @Override
  public ClusterTopology getTopology() {
    return topology;
  }
}
