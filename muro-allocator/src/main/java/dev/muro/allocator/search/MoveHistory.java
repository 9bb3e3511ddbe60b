package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the allocator remembers about one group to keep it from oscillating: how long its leader
 * site has been right, the opportunity now under observation, recent reversals, and recent outages.
 */
final class MoveHistory {

  private static final double MAX_SETTLED_SEARCHES_PER_SECOND = 50;

  /** Each reversal doubles the confirmation time, up to this many times. */
  private static final int MAX_REVERSAL_COUNT = 4;

  /** Each return to a site that failed multiplies the next one's confirmation time by this. */
  private static final double RETURN_BACKOFF_FACTOR = 4;

  /** The features of a placement that identify an opportunity; followers may vary. */
  record Shape(SiteId leader, boolean hasReadLeases) {
    static Shape of(Placement placement) {
      return new Shape(placement.leader(), !placement.readLeaseSites().isEmpty());
    }
  }

  final LullDetector lulls = new LullDetector();
  final CompetingSites competingSites = new CompetingSites();

  /** The nodes that have given up their copies for disk space, or for a load. */
  final Set<NodeId> evictingNodes = new HashSet<>();

  private double maxSpanningCommitsPerSecond;
  private int newestRequestedRootId;
  private boolean hasBeenAtHome;
  private @Nullable SiteId provenLeader;
  private double provenSeconds;
  private double provenRequestsPerSecond;
  private final Set<Shape> opportunityShapes = new HashSet<>();
  private double opportunitySeconds;
  private double forgoneScore;

  private @Nullable Shape previousShape;
  private @Nullable Placement lostPlacement;
  private double lossSeconds;
  private int reversalCount;
  private double lastMoveSeconds;

  /** When each site that held a copy was last seen unavailable. */
  private final Map<SiteId, Double> outageSeconds = new TreeMap<>();

  /** Those of {@link #outageSeconds} that only followed, and so have no clients to return. */
  private final Set<SiteId> lostFollowers = new HashSet<>();

  private int returnCount;
  private double lastReturnSeconds;

  private double imbalanceSeconds;
  private boolean splitForLoad;

  /** The time for which the group has had no pending move. */
  private double idleSeconds;

  /** The time for which the group has had no decision and no pending move. */
  private double quietSeconds;

  private double secondsSinceOpportunity;

  private boolean splitForRepair;
  private double lastSearchSeconds;

  /** The site that first bulk-loaded the group's rows beside other sites. */
  private @Nullable SiteId loaderSite;

  /** Whether the group is a part of a load that has no site of its own. */
  private boolean maySpread;

  private boolean hasSpread;

  /** Whether the group is one of the equal parts of keys that all sites load. */
  private boolean isScatteredPart;

  /** By how many nodes each copy has yet to move within its site, away from the other parts. */
  private int nodeOffset;

  private double meanLeaderShares;

  static MoveHistory restoreFrom(SearchMemory.Entry entry, double nowSeconds) {
    MoveHistory history = new MoveHistory();
    history.provenLeader = entry.provenLeader();
    history.hasBeenAtHome = entry.provenLeader() != null;
    history.provenSeconds = entry.provenSeconds();
    history.provenRequestsPerSecond = entry.provenRequestsPerSecond();
    history.previousShape =
        entry.previousLeader() == null
            ? null
            : new Shape(entry.previousLeader(), entry.hadReadLeases());
    history.reversalCount = entry.reversalCount();
    history.lastMoveSeconds = nowSeconds - entry.moveAgeSeconds();
    entry.outageSites().forEach(site -> history.outageSeconds.put(site, nowSeconds));
    history.returnCount = entry.returnCount();
    history.lastReturnSeconds = nowSeconds;
    history.idleSeconds = TimeScales.WINDOW_SECONDS;
    history.loaderSite = entry.loaderSite();
    history.hasSpread = entry.loaderSite() != null;
    history.splitForLoad = entry.isSplitForLoad();
    history.meanLeaderShares = 1;
    history.maxSpanningCommitsPerSecond = entry.maxSpanningCommitsPerSecond();
    return history;
  }

  SearchMemory.Entry saveEntry(double nowSeconds) {
    return new SearchMemory.Entry(
        provenLeader,
        provenSeconds,
        provenRequestsPerSecond,
        previousShape == null ? null : previousShape.leader(),
        previousShape != null && previousShape.hasReadLeases(),
        reversalCount,
        nowSeconds - lastMoveSeconds,
        List.copyOf(outageSeconds.keySet()),
        returnCount,
        loaderSite,
        splitForLoad,
        maxSpanningCommitsPerSecond);
  }

  /** Returns the history that a part of this group begins with, if its clients are the same. */
  MoveHistory copyForPart(double nowSeconds) {
    MoveHistory copy = restoreFrom(saveEntry(nowSeconds), nowSeconds);
    copy.provenRequestsPerSecond = 0;
    copy.hasBeenAtHome = hasBeenAtHome;
    copy.maxSpanningCommitsPerSecond = 0;
    copy.maySpread = maySpread;
    copy.hasSpread = true;
    copy.evictingNodes.addAll(evictingNodes);
    copy.competingSites.copyFrom(competingSites);
    copy.recordLoadSplit();
    return copy;
  }

  /** Records the rate of the commits that a cut for size would turn into two-phase commits. */
  void recordSpanningCommits(double commitsPerSecond) {
    maxSpanningCommitsPerSecond = Math.max(maxSpanningCommitsPerSecond, commitsPerSecond);
  }

  /** Returns the highest such rate since the last cut for size, because a night shows none. */
  double getMaxSpanningCommitsPerSecond() {
    return maxSpanningCommitsPerSecond;
  }

  void clearSpanningCommits() {
    maxSpanningCommitsPerSecond = 0;
  }

  @Nullable SiteId getLoaderSite() {
    return loaderSite;
  }

  void recordFirstLoader(SiteId site) {
    loaderSite = loaderSite == null ? site : loaderSite;
  }

  boolean maySpread() {
    return maySpread;
  }

  void allowSpreading() {
    maySpread = true;
    hasSpread = false;
  }

  void recordScatteredCut() {
    allowSpreading();
    isScatteredPart = true;
  }

  boolean isScatteredPart() {
    return isScatteredPart;
  }

  boolean isPlacedByLoad() {
    return provenLeader == null && (maySpread || loaderSite != null);
  }

  boolean hasRecentOutage() {
    return !outageSeconds.isEmpty();
  }

  boolean hasSpread() {
    return hasSpread;
  }

  void recordSpreading() {
    hasSpread = true;
  }

  void recordActivity() {
    quietSeconds = 0;
  }

  void recordQuietTime(double elapsedSeconds) {
    quietSeconds += elapsedSeconds;
    secondsSinceOpportunity =
        opportunityShapes.isEmpty() ? secondsSinceOpportunity + elapsedSeconds : 0;
  }

  double getQuietSeconds() {
    return opportunityShapes.isEmpty() && imbalanceSeconds == 0
        ? Math.min(quietSeconds, secondsSinceOpportunity)
        : 0;
  }

  /**
   * Returns whether the group is settled at {@code leader} and was searched recently; if not, it is
   * now.
   */
  boolean skipSearch(SiteId leader, double nowSeconds, int groupCount) {
    boolean skips =
        leader.equals(provenLeader)
            && provenSeconds >= TimeScales.PROVEN_SECONDS
            && getQuietSeconds() > 2 * TimeScales.WINDOW_SECONDS
            && nowSeconds - lastSearchSeconds
                < Math.max(TimeScales.WINDOW_SECONDS, groupCount / MAX_SETTLED_SEARCHES_PER_SECOND);
    lastSearchSeconds = skips ? lastSearchSeconds : nowSeconds;
    return skips;
  }

  boolean isSplitForRepair() {
    return splitForRepair;
  }

  void setSplitForRepair(boolean value) {
    splitForRepair = value;
  }

  /** Returns whether {@code leader} is not the site that was last chosen or proved right. */
  boolean isDisplacedTo(SiteId leader) {
    return provenLeader != null && !provenLeader.equals(leader);
  }

  /** Requests for a family that is newer than all earlier ones void what those have proven. */
  void recordRequestedFamily(int rootKeySpaceId) {
    if (newestRequestedRootId != 0 && rootKeySpaceId > newestRequestedRootId) {
      provenLeader = null;
      previousShape = null;
      quietSeconds = 0;
    }
    newestRequestedRootId = Math.max(newestRequestedRootId, rootKeySpaceId);
  }

  /**
   * Returns whether the opportunity has outlasted the noise of several sample windows, or follows a
   * move.
   */
  boolean hasOutlastedNoise() {
    return opportunitySeconds
        >= Math.min(
            TimeScales.PROVEN_SECONDS,
            (quietSeconds - opportunitySeconds - TimeScales.WINDOW_SECONDS) / 2);
  }

  /** Returns whether the opportunity has outlasted the windows that mix two spikes. */
  boolean hasOutlastedSpikes() {
    return opportunitySeconds >= TimeScales.PROVEN_SECONDS;
  }

  /** Returns for how long the group has had no move. */
  double getIdleSeconds() {
    return idleSeconds;
  }

  /** Returns whether the proven {@code leader} site still has at least half of its requests. */
  boolean hasRemainingClients(SiteId leader, double requestsPerSecond) {
    return hasBeenAtHome
        && leader.equals(provenLeader)
        && provenSeconds >= TimeScales.PROVEN_SECONDS
        && requestsPerSecond > provenRequestsPerSecond / 2;
  }

  void recordLeaderAtHome() {
    hasBeenAtHome = true;
  }

  /** Returns whether the group has ever been led at the site of most of its requests. */
  boolean hasBeenAtHome() {
    return hasBeenAtHome;
  }

  boolean hasProvenLeader() {
    return provenLeader != null;
  }

  /** Records whether, for {@code elapsedSeconds}, the group could have relieved a busy node. */
  void recordImbalance(boolean imbalanced, double elapsedSeconds) {
    imbalanceSeconds = imbalanced ? imbalanceSeconds + elapsedSeconds : 0;
    idleSeconds += elapsedSeconds;
  }

  double getImbalanceSeconds() {
    return imbalanceSeconds;
  }

  /** Returns whether the group has only just appeared, and has not been split for its load. */
  boolean isUnsettled() {
    return idleSeconds < TimeScales.WINDOW_SECONDS && !splitForLoad;
  }

  /** Returns whether the group's last move is recent, or was when its imbalance began. */
  boolean isSettling() {
    return idleSeconds - imbalanceSeconds < TimeScales.WINDOW_SECONDS;
  }

  /** Returns whether to act on the imbalance, which is {@code urgent} if clients are waiting. */
  boolean isImbalanceConfirmed(boolean urgent) {
    // The load has spread the group already, and its first requests are few and uneven.
    if (loaderSite != null && splitForLoad && provenSeconds < TimeScales.SPIKE_SECONDS) {
      return false;
    }
    if (isUnsettled() && !hasProvenLeader()) {
      return true;
    }
    boolean quick = urgent || isSettling();
    return imbalanceSeconds > (quick ? TimeScales.ROUND_SECONDS : TimeScales.PROVEN_SECONDS);
  }

  void recordLoadSplit() {
    splitForLoad = true;
    meanLeaderShares = 1;
    recordRebalancing();
  }

  boolean isSplitForLoad() {
    return splitForLoad;
  }

  /** Returns {@code shareCount}, or after a split for load its mean over the recent rounds. */
  double smoothLeaderShares(double shareCount, double elapsedSeconds) {
    meanLeaderShares += (shareCount - meanLeaderShares) * elapsedSeconds / TimeScales.SPIKE_SECONDS;
    return splitForLoad ? meanLeaderShares : shareCount;
  }

  int getNodeOffset() {
    return nodeOffset;
  }

  void setNodeOffset(int value) {
    nodeOffset = value;
  }

  void recordRebalancing() {
    imbalanceSeconds = 0;
    idleSeconds = 0;
  }

  /** Records which of the sites of {@code current}, and of earlier outages, are unavailable. */
  void recordUnavailableSites(Placement current, Predicate<SiteId> isAvailable, double nowSeconds) {
    for (SiteId site : current.copies()) {
      if (!isAvailable.test(site) && outageSeconds.put(site, nowSeconds) == null) {
        // The failure, not the allocator, is undoing the last move.
        previousShape = null;
        if (current.leader().equals(provenLeader) && provenSeconds > TimeScales.ROUND_SECONDS) {
          lostFollowers.add(site);
        }
      }
    }
    outageSeconds.replaceAll((site, seconds) -> isAvailable.test(site) ? seconds : nowSeconds);
    outageSeconds.values().removeIf(seconds -> nowSeconds - seconds > TimeScales.PAUSE_SECONDS);
    lostFollowers.retainAll(outageSeconds.keySet());
    if (nowSeconds - lastReturnSeconds > TimeScales.MEMORY_SECONDS) {
      returnCount = 0;
    }
  }

  /** Returns whether {@code site} lost the leader in a recent outage, and has not regained it. */
  boolean wasUnavailable(SiteId site) {
    return outageSeconds.containsKey(site) && !lostFollowers.contains(site);
  }

  /**
   * Records that {@code leader}, with that request rate, was the best site for {@code
   * elapsedSeconds}.
   */
  void recordProvenLeader(SiteId leader, double requestsPerSecond, double elapsedSeconds) {
    boolean continues = leader.equals(provenLeader);
    provenSeconds = (continues ? provenSeconds : 0) + elapsedSeconds;
    provenLeader = leader;
    // It falls slowly, because the window still names the leader while its clients leave.
    provenRequestsPerSecond =
        Math.max(
            requestsPerSecond,
            continues
                ? provenRequestsPerSecond * Math.exp(-elapsedSeconds / TimeScales.SPIKE_SECONDS)
                : 0);
  }

  /** Returns whether the requests of the proven {@code leader} site now come from another site. */
  boolean hasClientShift(
      SiteId leader, double leaderRequestsPerSecond, double otherRequestsPerSecond) {
    double minorShare = 1 - Traffic.DOMINANT_SHARE;
    double threshold = minorShare * provenRequestsPerSecond;
    return leader.equals(provenLeader)
        && otherRequestsPerSecond > threshold
        && leaderRequestsPerSecond < Math.min(threshold, minorShare * otherRequestsPerSecond);
  }

  /** Returns whether a shift of the clients has lasted long enough to follow it. */
  boolean isShiftConfirmed(boolean copiesData, double nowSeconds) {
    if (!isReversal(nowSeconds)) {
      return opportunitySeconds
          >= (copiesData ? TimeScales.SPIKE_SECONDS + TimeScales.ROUND_SECONDS : 0);
    }
    return opportunitySeconds
        >= (copiesData ? TimeScales.PROVEN_SECONDS : TimeScales.ROUND_SECONDS)
            * (2 << reversalCount);
  }

  /**
   * Records that moving to {@code shapes} would have gained {@code gain} per second. It continues
   * the current opportunity if one of the shapes has been proposed in every round so far. A new
   * opportunity is credited with the whole sample window.
   */
  void recordOpportunity(Set<Shape> shapes, double gain, RoundContext.Times times) {
    double elapsedSeconds = times.elapsedSeconds();
    opportunityShapes.retainAll(shapes);
    if (opportunityShapes.isEmpty()) {
      opportunityShapes.addAll(shapes);
      opportunitySeconds = 0;

      forgoneScore = gain * times.windowSeconds();
    } else {
      opportunitySeconds += elapsedSeconds;
      forgoneScore += gain * elapsedSeconds;
    }
  }

  /** Begins with an opportunity that was confirmed before the group was split off. */
  void inheritOpportunity(Shape shape, double gain, RoundContext.Times times) {
    recordOpportunity(Set.of(shape), gain, times);
    opportunitySeconds = TimeScales.ROUND_SECONDS;
  }

  void clearOpportunity() {
    opportunityShapes.clear();
    opportunitySeconds = 0;

    forgoneScore = 0;
  }

  /** Returns whether an opportunity is too young to have been confirmed. */
  boolean hasNewOpportunity() {
    return !opportunityShapes.isEmpty() && opportunitySeconds < TimeScales.ROUND_SECONDS;
  }

  double getOpportunitySeconds() {
    return opportunitySeconds;
  }

  PaybackRule.Evidence getEvidence() {
    return new PaybackRule.Evidence(forgoneScore, opportunitySeconds);
  }

  /** Returns whether the last move ended read leases, whose readers may still be there. */
  boolean hasRecentRevocation(double nowSeconds) {
    return previousShape != null
        && previousShape.hasReadLeases()
        && nowSeconds - lastMoveSeconds < TimeScales.MEMORY_SECONDS;
  }

  /** Returns whether the opportunity has lasted long enough to leave {@code current}. */
  boolean isConfirmed(Placement current, double nowSeconds) {
    boolean leavesProvenLeader =
        current.leader().equals(provenLeader)
            && opportunityShapes.stream().anyMatch(shape -> !shape.leader().equals(provenLeader));
    double seconds =
        leavesProvenLeader
            ? Math.clamp(provenSeconds, TimeScales.ROUND_SECONDS, TimeScales.PROVEN_SECONDS)
            : TimeScales.ROUND_SECONDS;
    return opportunitySeconds
        >= (isReversal(nowSeconds) ? seconds * (2 << reversalCount) : seconds);
  }

  /**
   * Returns whether the opportunity has lasted long enough to return the leader to a site that was
   * unavailable. At most one such move follows each outage, so it cannot oscillate by itself.
   */
  boolean isReturnConfirmed() {
    // The newest samples already span several seconds, and the returned clients are waiting.
    return returnCount == 0
        || opportunitySeconds
            >= TimeScales.ROUND_SECONDS * Math.pow(RETURN_BACKOFF_FACTOR, returnCount);
  }

  /** Records the decision to move from {@code current} to {@code target}. */
  void recordMove(
      Placement current, Placement target, double leaderRequestsPerSecond, double nowSeconds) {
    if (!Shape.of(current).equals(Shape.of(target))) {
      boolean reversal = isReversal(Shape.of(target), nowSeconds);
      reversalCount = reversal ? Math.min(reversalCount + 1, MAX_REVERSAL_COUNT - 1) : 0;
      // Where a bulk load or an election left the leader is no earlier decision.
      boolean wasChosen =
          current.leader().equals(provenLeader) || reversal || !current.readLeaseSites().isEmpty();
      previousShape = wasChosen ? Shape.of(current) : null;
      lastMoveSeconds = nowSeconds;
    }
    if (outageSeconds.remove(target.leader()) != null) {
      returnCount = Math.min(returnCount + 1, MAX_REVERSAL_COUNT - 1);
      lastReturnSeconds = nowSeconds;
    }
    provenLeader = target.leader();
    provenSeconds = TimeScales.PROVEN_SECONDS;
    provenRequestsPerSecond = leaderRequestsPerSecond;
    idleSeconds = 0;
    clearOpportunity();
  }

  /** Records that the move to {@code placement} has raised the measured latency, and is undone. */
  void recordLoss(Placement placement, double nowSeconds) {
    lostPlacement = placement;
    lossSeconds = nowSeconds;
  }

  /** Returns whether a recent move to a placement like {@code target} was undone. */
  boolean hasLostWith(Placement target, double nowSeconds) {
    return lostPlacement != null
        && Shape.of(lostPlacement).equals(Shape.of(target))
        && nowSeconds - lossSeconds < TimeScales.MEMORY_SECONDS;
  }

  /** Records a move on the way to the target of the opportunity, which continues. */
  void recordInterimMove() {
    provenLeader = null;
    idleSeconds = 0;
  }

  private boolean isReversal(double nowSeconds) {
    return opportunityShapes.stream().anyMatch(shape -> isReversal(shape, nowSeconds));
  }

  /**
   * Leaving the last move's leader site counts for any target, or a rotation would never back off.
   */
  private boolean isReversal(Shape shape, double nowSeconds) {
    return previousShape != null
        && (shape.equals(previousShape)
            || (!previousShape.leader().equals(provenLeader)
                && !shape.leader().equals(provenLeader)))
        && nowSeconds - lastMoveSeconds < TimeScales.MEMORY_SECONDS;
  }
}
