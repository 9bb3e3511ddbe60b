package dev.muro.allocator.search;

import dev.muro.allocator.workload.KeyAccess;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.cost.Cost;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the {@link MoveOption}s of one group. Those that divide it by key space separate hot
 * columns from documents and history. A key space here stands for its {@linkplain
 * Families#getUnitId unit}.
 */
final class GroupOptions {
  /** A key space below this share of the group's bytes is not worth leaving behind. */
  private static final double MIN_REMAINING_SHARE = 0.005;

  /** A first stage with a larger share of the bytes would not arrive much sooner than all. */
  private static final double MAX_STAGE_SHARE = 0.25;

  private final ClusterState cluster;
  private final PlacementSearch search;
  private final GroupWorkload group;
  private final Placement current;
  private final GroupDemand demand;
  private final double currentScore;
  private final Map<Integer, Long> bytesByUnit;

  GroupOptions(ClusterState cluster, PlacementSearch search, GroupWorkload group) {
    this.cluster = cluster;
    this.search = search;
    this.group = group;
    GroupState state = group.state();
    this.bytesByUnit = cluster.families().sumByUnit(state.bytesByKeySpace());
    this.current = state.assignment().toPlacement(cluster.topology());
    Traffic traffic = group.traffic().isSignificant() ? group.traffic() : Traffic.NONE;
    this.demand =
        new GroupDemand(
            current.readLeaseSites().isEmpty() ? traffic.removeRareOrigins() : traffic,
            state.sizeBytes(),
            cluster.copyGains().computeGains(state.bytesByKeySpace()),
            cluster.families().getMaxCommitSeconds(state.spans()));
    this.currentScore = search.computeScore(current, demand);
  }

  GroupWorkload getGroup() {
    return group;
  }

  Placement getCurrent() {
    return current;
  }

  GroupDemand getDemand() {
    return demand;
  }

  /** Returns whether there is enough traffic, or any analytic query, to place the group by. */
  boolean hasEvidence() {
    return group.traffic().isSignificant() || !demand.copyGains().isEmpty();
  }

  /** Returns the option that moves the whole group to {@code target}. */
  MoveOption evaluateTarget(Placement target) {
    double gain = currentScore - search.computeScore(target, demand);
    return new MoveOption(
        target, List.of(), demand.sizeBytes(), search.keepSignificantGain(gain, currentScore));
  }

  /** Returns the best option for the whole group. A silent node keeps its copies where they are. */
  MoveOption findBestForWhole() {
    boolean hasFailedNode =
        group.state().assignment().voters().stream()
            .filter(cluster.suspectNodes()::contains)
            .anyMatch(node -> cluster.isAvailable(cluster.topology().getSiteOf(node)));
    return hasFailedNode
        ? findBestWithoutCopying()
        : evaluateTarget(search.findBest(current, selectWholeDemand()));
  }

  /**
   * Returns the demand without the gains of new copies, if most commits write nothing that queries
   * read. The query site has not been checked for those, so only a part may be copied there.
   */
  private GroupDemand selectWholeDemand() {
    if (current.copies().containsAll(demand.copyGains().keySet()) || !isDivisible()) {
      return demand;
    }
    Traffic queried =
        Traffic.of(
            group.observations().stream()
                .filter(observation -> isRead(getUnitId(observation)))
                .toList());
    if (2 * queried.getCommitsPerSecond() >= demand.traffic().getCommitsPerSecond()) {
      return demand;
    }
    Map<SiteId, Double> gains = new TreeMap<>(demand.copyGains());
    gains.keySet().retainAll(current.copies());
    return new GroupDemand(demand.traffic(), demand.sizeBytes(), gains, demand.maxCommitSeconds());
  }

  MoveOption findBestWithoutCopying() {
    return evaluateTarget(search.findBestWithoutCopying(current, demand));
  }

  /**
   * Returns the best of {@code whole} and the options that give further copies to a part only: the
   * key spaces that analytic queries read, the busy ones of a read-mostly group, or those that no
   * request writes. Key spaces that another site uses can also go there.
   */
  MoveOption considerPartialCopies(MoveOption whole) {
    List<MoveOption> parts = new ArrayList<>();
    if (isDivisible() && !current.copies().containsAll(demand.copyGains().keySet())) {
      Set<Integer> unread =
          Stream.concat(listLargeKeySpaces().stream(), listWrittenKeySpaces().stream())
              .filter(id -> !isRead(id))
              .collect(Collectors.toSet());
      if (!unread.isEmpty() && whole.target().leader().equals(current.leader())) {
        parts.add(evaluatePart(unread, false));
      }
    }
    if (demand.traffic().getSnapshotReaderSites().stream()
        .anyMatch(site -> !site.equals(current.leader()))) {
      Stream.of(
              demand.traffic().isReadMostly() ? listColdKeySpaceSets() : List.<Set<Integer>>of(),
              listWrittenKeySpaceSets())
          .flatMap(List::stream)
          .distinct()
          .map(cold -> evaluatePart(cold, true))
          .filter(part -> !part.target().readLeaseSites().isEmpty())
          .forEach(parts::add);
    }
    listKeySpaceSetsByOrigin().forEach(ids -> parts.add(evaluatePart(ids, true)));
    if (demand
        .traffic()
        .findHomeSite()
        .filter(home -> !home.equals(whole.target().leader()))
        .isPresent()) {
      // The whole group is too large to be worth moving.
      parts.addAll(listStages());
    }
    return parts.stream()
        .filter(part -> computeNetGain(part) > Math.max(0, computeNetGain(whole)))
        .max(Comparator.comparingDouble(this::computeNetGain))
        .orElse(whole);
  }

  /** Returns, for each site, the key spaces that it uses most although another uses their roots. */
  private Collection<Set<Integer>> listKeySpaceSetsByOrigin() {
    if (!isDivisible() || demand.traffic().demands().size() < 2) {
      return List.of();
    }
    Map<Integer, SiteId> homesByKeySpace = new TreeMap<>();
    group.observations().stream()
        .filter(observation -> cluster.families().containsKeySpace(observation.getKeySpaceId()))
        .collect(Collectors.groupingBy(this::getUnitId))
        .forEach(
            (id, observations) -> {
              GroupWorkload part = GroupWorkload.of(group.state(), observations);
              part.traffic()
                  .findHomeSite()
                  .filter(_ -> part.traffic().isSignificant() && !part.isDominatedByFewSamples())
                  .ifPresent(site -> homesByKeySpace.put(id, site));
            });
    SiteId groupHome = demand.traffic().findHomeSite().orElse(current.leader());
    Map<SiteId, Set<Integer>> idsBySite = new TreeMap<>();
    homesByKeySpace.forEach(
        (id, site) -> {
          int rootId = cluster.families().getFamily(id).keySpaceIds().getFirst();
          if (!site.equals(homesByKeySpace.getOrDefault(rootId, groupHome))) {
            idsBySite.computeIfAbsent(site, _ -> new TreeSet<>()).add(id);
          }
        });
    Set<Integer> allIds = cluster.families().cutByUnit(group.state().spans()).keySet();
    return idsBySite.values().stream().filter(ids -> !ids.containsAll(allIds)).toList();
  }

  /** Returns the options that move only the key spaces with the most requests per byte. */
  List<MoveOption> listStages() {
    return listColdKeySpaceSets().stream()
        .map(cold -> evaluatePart(cold, false))
        .filter(option -> option.gain() > 0)
        .toList();
  }

  /** Returns the keys to leave out of the largest first stage; empty if there is none. */
  List<Span> findColdSpans() {
    List<Set<Integer>> sets = listColdKeySpaceSets();
    return sets.isEmpty() ? List.of() : listSpans(sets.getLast());
  }

  /** Returns the key spaces that each possible first stage leaves behind, smallest stage first. */
  private List<Set<Integer>> listColdKeySpaceSets() {
    Map<Integer, Double> rates = new HashMap<>();
    group
        .observations()
        .forEach(
            observation ->
                rates.merge(getUnitId(observation), observation.ratePerSecond(), Double::sum));
    List<Integer> hottestFirst = new ArrayList<>(isDivisible() ? listLargeKeySpaces() : List.of());
    // Without traffic, the smallest goes first.
    hottestFirst.sort(
        Comparator.comparingDouble(id -> sumBytes(Set.of(id)) / (1 + rates.getOrDefault(id, 0.0))));
    List<Set<Integer>> sets = new ArrayList<>();
    long totalBytes = sumBytes(bytesByUnit.keySet());
    for (int hotCount = 0; hotCount < hottestFirst.size(); hotCount++) {
      Set<Integer> cold = Set.copyOf(hottestFirst.subList(hotCount, hottestFirst.size()));
      long hotBytes = totalBytes - sumBytes(cold);
      if (hotBytes > 0 && hotBytes <= MAX_STAGE_SHARE * totalBytes) {
        sets.add(cold);
      }
    }
    return sets;
  }

  /**
   * Returns the written key spaces of a group without a dominant site, if its root rows can be
   * leased without them.
   */
  private List<Set<Integer>> listWrittenKeySpaceSets() {
    if (!isDivisible() || demand.traffic().isDominatedBy(current.leader())) {
      return List.of();
    }
    Set<Integer> written = listWrittenKeySpaces();
    return written.isEmpty() ? List.of() : List.of(written);
  }

  /** Returns the key spaces with sampled writes, except that of a family's root. */
  private Set<Integer> listWrittenKeySpaces() {
    Set<Integer> keySpaceIds = cluster.families().cutByUnit(group.state().spans()).keySet();
    return group.observations().stream()
        .filter(observation -> observation.access().kind() == KeyAccess.Kind.WRITE)
        .map(this::getUnitId)
        .filter(
            id ->
                keySpaceIds.contains(id)
                    && !id.equals(cluster.families().getFamily(id).keySpaceIds().getFirst()))
        .collect(Collectors.toSet());
  }

  private boolean isDivisible() {
    return cluster.policy().mode().isJoint();
  }

  /**
   * Returns the key spaces that can stay behind. The group of a family's root is the one that
   * moves.
   */
  private List<Integer> listLargeKeySpaces() {
    Set<Integer> keySpaceIds = cluster.families().cutByUnit(group.state().spans()).keySet();
    double minBytes = MIN_REMAINING_SHARE * sumBytes(keySpaceIds);
    return keySpaceIds.stream()
        .filter(id -> sumBytes(Set.of(id)) > minBytes)
        .filter(id -> !id.equals(cluster.families().getFamily(id).keySpaceIds().getFirst()))
        .toList();
  }

  /**
   * A request that needs both parts goes to both groups at once, and waits for the slower.
   *
   * @param placesRemainder whether the gain includes a later move of the remaining key spaces
   */
  private MoveOption evaluatePart(Set<Integer> remainingKeySpaces, boolean placesRemainder) {
    Predicate<Observation> remains =
        observation -> remainingKeySpaces.contains(getUnitId(observation));
    List<Observation> observations =
        group.traffic().isSignificant() ? group.observations() : List.of();
    Map<Boolean, Set<Observation.Request>> requests =
        observations.stream()
            .collect(
                Collectors.partitioningBy(
                    remains, Collectors.mapping(Observation::getRequest, Collectors.toSet())));
    Predicate<Observation> needsBoth =
        observation ->
            requests.values().stream().allMatch(set -> set.contains(observation.getRequest()));
    Function<Predicate<Observation>, Traffic> select =
        filter -> Traffic.of(observations.stream().filter(filter).toList());
    Map<Integer, Long> movedBytes = new TreeMap<>(group.state().bytesByKeySpace());
    movedBytes
        .keySet()
        .removeIf(id -> remainingKeySpaces.contains(cluster.families().getUnitId(id)));
    Map<Integer, Long> remainingBytes = new TreeMap<>(group.state().bytesByKeySpace());
    remainingBytes.keySet().removeAll(movedBytes.keySet());

    GroupDemand moved =
        createDemand(
            select.apply(remains.negate()),
            movedBytes,
            SpanSets.subtract(group.state().spans(), listSpans(remainingKeySpaces)));
    Placement target = search.findBest(current, moved);
    GroupDemand remaining =
        createDemand(select.apply(remains), remainingBytes, listSpans(remainingKeySpaces));
    Placement remainder = placesRemainder ? search.findBest(current, remaining) : current;
    Cost atTarget =
        search.estimateWorkload(
            target, GroupDemand.ofTraffic(select.apply(needsBoth.and(remains.negate()))));
    Cost atRemainder =
        search.estimateWorkload(
            remainder, GroupDemand.ofTraffic(select.apply(needsBoth.and(remains))));
    Cost overlap =
        Cost.ofDelay(Math.min(atTarget.responseSeconds(), atRemainder.responseSeconds()));
    double score =
        search.computeScore(target, moved)
            + search.computeScore(remainder, remaining)
            + search.computeAmortizedPrice(current, remainder, remaining.sizeBytes())
            - search.computeScore(overlap);
    // The commits that stay behind must not hide what a copy of the other part gains for queries.
    boolean addsQueryCopy =
        moved.copyGains().keySet().stream()
            .anyMatch(site -> target.copies().contains(site) && !current.copies().contains(site));
    double gain =
        target.equals(remainder)
            ? 0
            : search.keepSignificantGain(
                currentScore - score,
                addsQueryCopy ? search.computeScore(current, moved) : currentScore);
    return new MoveOption(target, listSpans(remainingKeySpaces), moved.sizeBytes(), gain);
  }

  private GroupDemand createDemand(
      Traffic traffic, Map<Integer, Long> bytesByKeySpace, List<Span> spans) {
    return new GroupDemand(
        traffic,
        bytesByKeySpace.values().stream().mapToLong(Long::longValue).sum(),
        cluster.copyGains().computeGains(bytesByKeySpace),
        cluster.families().getMaxCommitSeconds(spans));
  }

  private double computeNetGain(MoveOption option) {
    return option.gain()
        - search.computeAmortizedPrice(current, option.target(), option.movedBytes());
  }

  private int getUnitId(Observation observation) {
    return cluster.families().getUnitId(observation.getKeySpaceId());
  }

  /** Returns whether analytic queries read some key space of a unit. */
  private boolean isRead(int unitId) {
    return cluster.copyGains().isRead(id -> cluster.families().getUnitId(id) == unitId);
  }

  private List<Span> listSpans(Set<Integer> unitIds) {
    Map<Integer, List<Span>> spansByUnit = cluster.families().cutByUnit(group.state().spans());
    spansByUnit.keySet().retainAll(unitIds);
    return SpanSets.normalize(spansByUnit.values().stream().flatMap(List::stream).toList());
  }

  private long sumBytes(Set<Integer> unitIds) {
    return unitIds.stream().mapToLong(id -> bytesByUnit.getOrDefault(id, 0L)).sum();
  }
}
