package dev.muro.allocator.search;

import dev.muro.allocator.TestTopologies;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.allocator.workload.LoadProfile;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.allocator.workload.SampleWindow;
import dev.muro.allocator.workload.Workload;
import dev.muro.catalog.Family;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.cost.CostModel;
import dev.muro.cost.NetworkModel;
import dev.muro.cost.Placement;
import dev.muro.replica.GroupDescriptor;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link AllocationSearch} in virtual time on the benchmark's topology. All data starts in one
 * group led at site 0. A move takes 1 s, plus its copying.
 */
final class SyntheticCluster {

  private static final int PROFILE_INTERVAL_SECONDS = 10;

  /** A stream of operations from one site. */
  record Source(int site, double operationsPerSecond, Supplier<OperationSample> generator) {}

  /** A decision and the virtual times at which it starts and finishes. */
  record Move(
      Decision decision,
      int startSecond,
      int finishSecond,
      long copiedBytes,
      List<NodeId> receivers) {
    @Override
    public String toString() {
      return "%n%d-%d s, %d bytes, %s %s: %s"
          .formatted(
              startSecond,
              finishSecond,
              copiedBytes,
              decision.groupId(),
              decision.kind(),
              decision.reason());
    }
  }

  final ClusterTopology topology;
  final NetworkModel network;
  final List<Move> moves = new ArrayList<>();
  final Set<NodeId> deadNodes = new HashSet<>();

  /** The nodes whose new copies never catch up. */
  final Set<NodeId> stalledNodes = new HashSet<>();

  /** The nodes that lag as followers, from the next change of a group on. */
  final Set<NodeId> laggingNodes = new HashSet<>();

  private final Set<NodeId> silentNodes = new HashSet<>();
  final Map<NodeId, NodeResources> resources = new HashMap<>();
  AllocatorPolicy policy = AllocatorPolicy.DEFAULT;
  final Map<Integer, PlacementConstraint> constraints = new HashMap<>();
  final Map<Integer, Double> maxCommitSeconds = new HashMap<>();
  List<Family> families = SyntheticBank.FAMILIES;
  CopyGains copyGains = CopyGains.NONE;
  List<Span> rewrittenSpans = List.of();
  Set<Integer> secondaryColumnGroupIds = Set.of();
  long searchCpuNanos;
  long maxRoundCpuNanos;
  int reportDelaySeconds;
  int roundIntervalSeconds = 2;
  double copyBytesPerSecond = 25e6;

  /** The moves that gave a node a copy that it had given up. */
  final List<Move> returningMoves = new ArrayList<>();

  private final Map<GroupId, Set<NodeId>> formerVoters = new HashMap<>();
  private @Nullable SyntheticDisks disks;
  private final Map<Integer, LoadProfile> profiles = new HashMap<>();
  private final List<Move> runningMoves = new ArrayList<>();

  private AllocationSearch search = new AllocationSearch(SearchMemory.EMPTY, 0);
  private SampleWindow window = new SampleWindow();
  private final Deque<Workload.Batch> reportsInTransit = new ArrayDeque<>();
  private final Map<GroupId, GroupState> groups = new LinkedHashMap<>();
  private final Map<GroupId, Action> pendingMoves = new HashMap<>();
  private final Random random = new Random(1);
  private final int siteCount;
  private long regionBytes;
  private final double archiveShare;
  private final NavigableMap<Bytes, SizeSample> storedKeys = new TreeMap<>();
  private int nowSecond;
  private long nextGroupId = 100;

  SyntheticCluster(int siteCount, int nodesPerSite, long regionBytes) {
    this(siteCount, nodesPerSite, regionBytes, 0);
  }

  /** {@code archiveShare} of each region is in a key space that tellers do not touch. */
  SyntheticCluster(int siteCount, int nodesPerSite, long regionBytes, double archiveShare) {
    this.archiveShare = archiveShare;
    this.siteCount = siteCount;
    this.regionBytes = regionBytes;
    this.topology = ClusterTopology.createUniform(siteCount, nodesPerSite);
    this.network = TestTopologies.createNetwork(siteCount);
    List<NodeId> voters =
        IntStream.range(0, 3)
            .mapToObj(site -> topology.getNodesOf(new SiteId(site)).getFirst())
            .toList();
    Span all = new Span(StorageKeys.createKey(1, Bytes.EMPTY), Span.USER.end());
    putGroup(new GroupId(2), List.of(all), new Assignment(voters.getFirst(), voters, List.of()));
  }

  /** Runs for {@code seconds} with fixed {@code sources} and returns the moves that started. */
  List<Move> run(int seconds, List<Source> sources) {
    return run(seconds, _ -> sources);
  }

  /** Runs for {@code seconds}; {@code sourcesBySecond} counts from 0. */
  List<Move> run(int seconds, IntFunction<List<Source>> sourcesBySecond) {
    int firstMoveIndex = moves.size();
    for (int second = 0; second < seconds; second++) {
      nowSecond++;
      runningMoves.stream()
          .filter(move -> move.finishSecond() == nowSecond)
          .forEach(this::applyMove);
      runningMoves.removeIf(move -> move.finishSecond() == nowSecond);
      runningMoves.forEach(this::applyFirstCopy);
      List<Source> sources = sourcesBySecond.apply(second);
      reportSamples(sources);
      if (nowSecond % PROFILE_INTERVAL_SECONDS == 0) {
        reportProfiles(sources);
      }
      if (nowSecond % roundIntervalSeconds == 0) {
        updateFreeSpace();
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        search.decide(describeCluster(), getWorkload(), nowSecond).forEach(this::startMove);
        search
            .listStalledGroups()
            .forEach(
                id -> {
                  pendingMoves.remove(id);
                  runningMoves.removeIf(move -> move.decision().groupId().equals(id));
                });
        long roundNanos =
            ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        searchCpuNanos += roundNanos;
        maxRoundCpuNanos = Math.max(maxRoundCpuNanos, roundNanos);
      }
    }
    return List.copyOf(moves.subList(firstMoveIndex, moves.size()));
  }

  /** Silences {@code site}. The voter farthest from it takes over each group that it led. */
  void loseSite(SiteId site) {
    loseNodes(topology.getNodesOf(site));
  }

  /** The same for some {@code nodes} of one site. */
  void loseNodes(List<NodeId> nodes) {
    SiteId site = topology.getSiteOf(nodes.getFirst());
    silentNodes.addAll(nodes);
    for (Move move : List.copyOf(runningMoves)) {
      if (move.decision().action() instanceof Action.Reassign(Assignment target)
          && silentNodes.contains(target.leader())) {
        runningMoves.remove(move);
        pendingMoves.remove(move.decision().groupId());
      }
    }
    for (GroupState group : getGroups()) {
      Assignment current = group.assignment();
      if (silentNodes.contains(current.leader())) {
        NodeId leader =
            Collections.max(
                current.voters(),
                Comparator.comparingDouble(
                    node -> network.getRoundTripSeconds(site, topology.getSiteOf(node))));
        transferLeader(group, leader);
      }
    }
  }

  /** Gives {@code group} the {@code leader} without a move, as a leader's own transfer does. */
  void transferLeader(GroupState group, NodeId leader) {
    Assignment current = group.assignment();
    putGroup(
        group.id(),
        group.spans(),
        new Assignment(leader, current.voters(), current.readLeaseHolders()));
  }

  /** Changes the size of every region, as a load does. */
  void setRegionBytes(long bytes) {
    regionBytes = bytes;
    storedKeys.clear();
    getGroups().forEach(group -> putGroup(group.id(), group.spans(), group.assignment()));
  }

  /** Adds empty key spaces to the family of the regions, as slices do. */
  void addKeySpaces(IntStream keySpaceIds) {
    List<Family> extended = new ArrayList<>(families);
    Family regions = families.getFirst();
    extended.set(
        0,
        new Family(
            regions.name(),
            Stream.concat(regions.keySpaceIds().stream(), keySpaceIds.boxed()).toList()));
    families = extended;
  }

  /** Makes the archive a column group of documents, beside that of the present month. */
  void useDocuments() {
    addKeySpaces(IntStream.of(SyntheticBank.NEW_DOCUMENTS));
    secondaryColumnGroupIds = Set.of(SyntheticBank.ARCHIVE, SyntheticBank.NEW_DOCUMENTS);
  }

  void restoreSites() {
    silentNodes.clear();
  }

  String describeMoves(List<Move> selected) {
    return "%d groups, %d moves, %d MB"
            .formatted(
                groups.size(),
                selected.size(),
                selected.stream().mapToLong(Move::copiedBytes).sum() / 1_000_000)
        + (Boolean.getBoolean("muro.printsMoves") ? selected : "");
  }

  List<GroupState> getGroups() {
    return List.copyOf(groups.values());
  }

  GroupState getOwner(Bytes key) {
    return groups.values().stream()
        .filter(group -> SpanSets.findContaining(group.spans(), key) != null)
        .findFirst()
        .orElseThrow();
  }

  Placement getPlacement(Bytes key) {
    return getOwner(key).assignment().toPlacement(topology);
  }

  Map<NodeId, Long> sumBytesByNode() {
    Map<NodeId, Long> bytesByNode = new TreeMap<>();
    groups
        .values()
        .forEach(
            group ->
                group
                    .assignment()
                    .voters()
                    .forEach(node -> bytesByNode.merge(node, group.sizeBytes(), Long::sum)));
    return bytesByNode;
  }

  void setCoreCount(int coreCount) {
    topology
        .getNodeIds()
        .forEach(node -> resources.put(node, new NodeResources(coreCount, 1L << 40, 0)));
  }

  void setUtilization(int site, double utilization) {
    topology
        .getNodesOf(new SiteId(site))
        .forEach(node -> resources.put(node, new NodeResources(2, 1L << 40, utilization)));
  }

  /** Adds the system group, on the nodes of the initial group. */
  void addSystemGroup() {
    putGroup(
        GroupDescriptor.SYSTEM_GROUP,
        List.of(new Span(Bytes.EMPTY, StorageKeys.createKey(1, Bytes.EMPTY))),
        getGroups().getFirst().assignment());
  }

  /** Gives each {@code nodesPerFileSystem} consecutive nodes a file system that the groups fill. */
  SyntheticDisks useDisks(int nodesPerFileSystem, long totalBytes, long otherBytes) {
    disks = new SyntheticDisks(topology, nodesPerFileSystem, totalBytes, otherBytes);
    return disks;
  }

  private void updateFreeSpace() {
    if (disks == null) {
      return;
    }
    Map<Long, Long> freeBytes = disks.measureFreeBytes(sumBytesByNode(), nowSecond);
    for (NodeId node : topology.getNodeIds()) {
      NodeResources old = resources.getOrDefault(node, NodeResources.DEFAULT);
      long id = disks.getFileSystemId(node);
      resources.put(
          node,
          new NodeResources(old.coreCount(), freeBytes.get(id), old.utilization())
              .withFileSystem(new NodeResources.FileSystem(id, disks.totalBytes)));
    }
  }

  private void reportProfiles(List<Source> sources) {
    int nodeCount = topology.getNodeIds().size() / siteCount;
    if (LoadProfile.isNeeded(nodeCount)) {
      Map<Integer, List<OperationSample>> samplesBySite = new TreeMap<>();
      sources.forEach(
          source ->
              samplesBySite
                  .computeIfAbsent(source.site(), _ -> new ArrayList<>())
                  .addAll(
                      drawSamples(
                          source,
                          sources,
                          nodeCount * SampleWindow.MIN_SITE_SAMPLES_PER_REPORT,
                          PROFILE_INTERVAL_SECONDS)));
      samplesBySite.forEach(
          (site, samples) -> {
            profiles.put(
                site,
                profiles.getOrDefault(site, LoadProfile.EMPTY).addSamples(samples, nodeCount));
            window.setProfile(new SiteId(site), profiles.get(site));
          });
    }
  }

  /**
   * Draws {@code seconds} of {@code source}, whose site takes {@code siteBudget} samples a second.
   */
  private List<OperationSample> drawSamples(
      Source source, List<Source> sources, int siteBudget, int seconds) {
    double siteRate =
        sources.stream()
            .filter(other -> other.site() == source.site())
            .mapToDouble(Source::operationsPerSecond)
            .sum();
    double weight = Math.max(1, siteRate / siteBudget);
    int sampleCount = (int) (seconds * source.operationsPerSecond() / weight + random.nextDouble());
    return IntStream.range(0, sampleCount)
        .mapToObj(_ -> source.generator().get().multiplyWeight(weight))
        .toList();
  }

  private void reportSamples(List<Source> sources) {
    for (Source source : sources) {
      List<OperationSample> samples =
          drawSamples(source, sources, SampleWindow.computeSiteBudget(siteCount), 1);
      reportsInTransit.add(
          new Workload.Batch(new SiteId(source.site()), nowSecond + reportDelaySeconds, samples));
    }
    while (!reportsInTransit.isEmpty()
        && reportsInTransit.getFirst().receivedAtSeconds() <= nowSecond) {
      Workload.Batch batch = reportsInTransit.removeFirst();
      window.add(batch.origin(), batch.samples(), nowSecond);
    }
  }

  private void startMove(Decision decision) {
    GroupState group = groups.get(decision.groupId());
    List<NodeId> receivers =
        decision.action() instanceof Action.Reassign(Assignment target)
            ? target.voters().stream()
                .filter(node -> !group.assignment().voters().contains(node))
                .toList()
            : List.of();
    long copiedBytes = group.sizeBytes() * receivers.size();
    int finishSecond =
        receivers.stream().anyMatch(stalledNodes::contains)
            ? Integer.MAX_VALUE
            : nowSecond + 1 + (int) (copiedBytes / copyBytesPerSecond);
    decision.listGroups().forEach(id -> pendingMoves.put(id, decision.action()));
    moves.add(new Move(decision, nowSecond, finishSecond, copiedBytes, receivers));
    runningMoves.add(moves.getLast());
    if (decision.action() instanceof Action.Reassign(Assignment target)) {
      Set<NodeId> former = formerVoters.computeIfAbsent(group.id(), _ -> new HashSet<>());
      if (target.voters().stream().anyMatch(former::contains)) {
        returningMoves.add(moves.getLast());
      }
      former.addAll(group.assignment().voters());
      target.voters().forEach(former::remove);
    }
  }

  /** A new leader takes over as soon as it has its own copy. */
  private void applyFirstCopy(Move move) {
    GroupState group = groups.get(move.decision().groupId());
    Assignment current = group.assignment();
    if (move.decision().action() instanceof Action.Reassign(Assignment target)
        && !current.voters().contains(target.leader())
        && !target.voters().contains(current.leader())
        && nowSecond - move.startSecond() >= 1 + group.sizeBytes() / copyBytesPerSecond) {
      putGroup(group.id(), group.spans(), current.replaceNode(current.leader(), target.leader()));
    }
  }

  private void applyMove(Move move) {
    GroupState group = groups.get(move.decision().groupId());
    move.decision().listGroups().forEach(pendingMoves::remove);
    switch (move.decision().action()) {
      case Action.Reassign(Assignment target) -> putGroup(group.id(), group.spans(), target);
      case Action.Merge(GroupId sourceId) ->
          putGroup(
              group.id(),
              SpanSets.union(group.spans(), groups.remove(sourceId).spans()),
              group.assignment());
      case Action.Rewrite _ ->
          throw new AssertionError("the placement search decided on a rewrite");
      case Action.Split(List<List<Span>> parts) -> {
        List<Span> remainder = group.spans();
        for (List<Span> part : parts) {
          putGroup(new GroupId(nextGroupId++), part, group.assignment());
          remainder = SpanSets.subtract(remainder, part);
        }
        putGroup(group.id(), remainder, group.assignment());
      }
    }
  }

  /** Splits {@code spans} off their group, as an operator would. */
  void splitOff(List<Span> spans) {
    Decision decision =
        new Decision(
            getOwner(spans.getFirst().start()).id(),
            Decision.Kind.SPLIT,
            new Action.Split(List.of(spans)),
            "forced",
            0);
    applyMove(new Move(decision, nowSecond, nowSecond, 0, List.of()));
  }

  /** Replaces the search, as a failover of the allocator does. */
  void restartAllocator(boolean keepsMemory) {
    search =
        new AllocationSearch(keepsMemory ? search.saveMemory() : SearchMemory.EMPTY, nowSecond);
    window = new SampleWindow();
  }

  ClusterState describeCluster() {
    Families index = new Families(families, constraints, rewrittenSpans, secondaryColumnGroupIds);
    index.addOpenKeySpaces(List.of(SyntheticBank.NEW_DOCUMENTS));
    maxCommitSeconds.forEach((id, seconds) -> index.limitCommits(List.of(id), seconds));
    return new ClusterState(
        topology,
        CostModel.of(network),
        index,
        getGroups(),
        pendingMoves,
        Stream.concat(deadNodes.stream(), silentNodes.stream()).collect(Collectors.toSet()),
        deadNodes,
        resources,
        policy,
        Set.of(),
        copyGains,
        0);
  }

  Map<Decision, MoveLatency> getMoveLatencies() {
    return search.getMoveLatencies();
  }

  SearchMemory getSearchMemory() {
    return search.saveMemory();
  }

  CpuCurves getCpuCurves() {
    return search.getCpuCurves();
  }

  Workload getWorkload() {
    return window.getWorkload(nowSecond);
  }

  private void generateStoredKeys() {
    double accountShare = archiveShare > 0.99 ? (1 - archiveShare) / 4 : 0.01;
    List<SizeSample> samples = new ArrayList<>();
    Map<Integer, Double> shares =
        Map.of(
            SyntheticBank.ACCOUNTS,
            accountShare,
            SyntheticBank.HISTORY,
            1 - accountShare - archiveShare,
            SyntheticBank.ARCHIVE,
            archiveShare);
    for (long region = 0; region < siteCount; region++) {
      for (long customer = 50; customer < 20_000; customer += 100) {
        for (Map.Entry<Integer, Double> share : new TreeMap<>(shares).entrySet()) {
          samples.add(
              new SizeSample(
                  SyntheticBank.createKey(share.getKey(), region, customer),
                  (long) (share.getValue() * regionBytes / 200)));
        }
      }
    }
    for (long id = 0; id < 1_000_000; id += 20_000) {
      samples.add(
          new SizeSample(
              SyntheticBank.createKey(SyntheticBank.ACCOUNT_INDEX, id),
              (long) (regionBytes * (1 - archiveShare) / 10 / 50)));
    }
    samples.forEach(sample -> storedKeys.put(sample.key(), sample));
  }

  private void putGroup(GroupId id, List<Span> spans, Assignment assignment) {
    if (storedKeys.isEmpty()) {
      generateStoredKeys();
    }
    List<SizeSample> samples =
        spans.stream()
            .flatMap(span -> storedKeys.subMap(span.start(), span.end()).values().stream())
            .toList();
    Map<Integer, Long> bytes = new TreeMap<>();
    samples.forEach(
        sample ->
            bytes.merge(StorageKeys.getKeySpaceId(sample.key()), sample.sizeBytes(), Long::sum));

    long sizeBytes = 10_000 + bytes.values().stream().mapToLong(Long::longValue).sum();
    groups.put(
        id,
        new GroupState(
            id,
            spans,
            assignment,
            sizeBytes,
            bytes,
            sizeBytes < GroupState.MIN_SPLIT_BYTES ? List.of() : samples,
            assignment.voters().stream()
                .filter(node -> laggingNodes.contains(node) && !node.equals(assignment.leader()))
                .toList()));
  }
}
