package dev.muro.allocator.policy;

import dev.muro.common.AddedField;
import dev.muro.common.MuroException;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's durable instructions to the allocator.
 *
 * @param paused whether only repairs and forced moves start
 * @param alpha the weight of total cost against response time in the objective
 * @param surgeShare the share of all requests for which each site's nodes are prepared; a higher
 *     one spreads groups over more nodes, so that more transactions span groups
 * @param constraints by table name, as releases up to 0.3.0 stored them, until they have moved into
 *     the catalog
 * @param skipsSlicing whether tables with the form of a history get no monthly slices by
 *     themselves; see journal/whole-slices.md
 * @param maxCommitSeconds by table name: how long leases and further copies may make a commit take
 */
public record AllocatorPolicy(
    boolean paused,
    Mode mode,
    double alpha,
    double surgeShare,
    Map<String, PlacementConstraint> constraints,
    List<Peak> peaks,
    @AddedField boolean skipsSlicing,
    @AddedField Map<String, Double> maxCommitSeconds) {
  public static final AllocatorPolicy DEFAULT =
      new AllocatorPolicy(false, Mode.JOINT, 0.5, 0.6, Map.of(), List.of(), false, Map.of());

  private static final int MAX_ENTRY_COUNT = 1000;

  /** Long enough to copy a 200 GB group over a 100 Mbit/s link before a peak. */
  private static final long PREPARATION_NANOS = TimeUnit.HOURS.toNanos(12);

  /** How the allocator decides. */
  public enum Mode {
    JOINT,
    /**
     * Fragments by predicates and column use, then places each fragment for the transactions, and
     * leaves queries to the planner. Off, because it finds no move that needs two of these; see
     * journal/joint-search.md.
     */
    SEQUENTIAL,
    /**
     * Gives up to ten sites that read a group a copy with a read lease, whatever the writes cost.
     * Off, because every commit then waits for ten sites; see journal/joint-search.md.
     */
    REPLICATE_HOT,
    /** The same as {@code JOINT}. Releases up to 0.6.0 followed spikes only in this mode. */
    FOLLOW_SPIKES;

    /** Returns whether fragmentation, placement and plans are chosen together. */
    public boolean isJoint() {
      return this == JOINT || this == FOLLOW_SPIKES;
    }

    /** Returns the name that SQL uses. */
    public String getSqlName() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Between two wall times, the clients of {@code site} will run {@code operationsPerSecond}. */
  public record Peak(SiteId site, double operationsPerSecond, long startNanos, long endNanos) {}

  /** Rejects values outside their range with 22023, and too many entries with 54000. */
  public AllocatorPolicy {
    if (!(alpha >= 0 && alpha <= 1 && surgeShare >= 0 && surgeShare <= 1)) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "alpha=%s and surge_share=%s must be from 0 to 1".formatted(alpha, surgeShare));
    }
    if (peaks.size() > MAX_ENTRY_COUNT) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the allocator keeps at most %d peaks".formatted(MAX_ENTRY_COUNT));
    }
  }

  /** Returns the peaks for which to prepare at the wall time {@code nowNanos}. */
  public List<Peak> listImminentPeaks(long nowNanos) {
    return peaks.stream()
        .filter(
            peak -> peak.startNanos() - PREPARATION_NANOS <= nowNanos && nowNanos < peak.endNanos())
        .toList();
  }

  public AllocatorPolicy withPaused(boolean value) {
    return new AllocatorPolicy(
        value, mode, alpha, surgeShare, constraints, peaks, skipsSlicing, maxCommitSeconds);
  }

  public AllocatorPolicy withMode(Mode value) {
    return new AllocatorPolicy(
        paused, value, alpha, surgeShare, constraints, peaks, skipsSlicing, maxCommitSeconds);
  }

  public AllocatorPolicy withAlpha(double value) {
    return new AllocatorPolicy(
        paused, mode, value, surgeShare, constraints, peaks, skipsSlicing, maxCommitSeconds);
  }

  public AllocatorPolicy withSurgeShare(double value) {
    return new AllocatorPolicy(
        paused, mode, alpha, value, constraints, peaks, skipsSlicing, maxCommitSeconds);
  }

  public AllocatorPolicy withSlicing(boolean value) {
    return new AllocatorPolicy(
        paused, mode, alpha, surgeShare, constraints, peaks, !value, maxCommitSeconds);
  }

  /** Returns whether the cluster may change table layouts by itself. */
  public boolean allowsLayoutChanges() {
    return !paused && mode.isJoint();
  }

  /** Returns this policy with a limit for {@code tableName}, or without one for null. */
  public AllocatorPolicy withCommitLimit(String tableName, @Nullable Double maxSeconds) {
    Map<String, Double> limits = new TreeMap<>(maxCommitSeconds);
    limits.compute(tableName, (_, _) -> maxSeconds);
    return new AllocatorPolicy(
        paused, mode, alpha, surgeShare, constraints, peaks, skipsSlicing, limits);
  }

  public AllocatorPolicy withoutConstraints() {
    return new AllocatorPolicy(
        paused, mode, alpha, surgeShare, Map.of(), peaks, skipsSlicing, maxCommitSeconds);
  }

  /** Returns this policy with {@code peak}, and without those that it replaces or that are over. */
  public AllocatorPolicy withPeak(Peak peak, long nowNanos) {
    List<Peak> changed =
        Stream.concat(
                peaks.stream()
                    .filter(
                        other ->
                            !other.site().equals(peak.site())
                                || other.startNanos() != peak.startNanos()),
                Stream.of(peak))
            .filter(other -> other.endNanos() > nowNanos && other.operationsPerSecond() > 0)
            .toList();
    return new AllocatorPolicy(
        paused, mode, alpha, surgeShare, constraints, changed, skipsSlicing, maxCommitSeconds);
  }
}
