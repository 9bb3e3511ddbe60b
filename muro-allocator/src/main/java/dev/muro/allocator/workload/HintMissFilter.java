package dev.muro.allocator.workload;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.SiteId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Removes the reads of unique global indexes from the samples, unless a site has kept making them.
 *
 * <p>Such a read is a miss in the node's hints, and the node then loads the index. Misses end
 * within seconds of a restart, so moving the index to that site would only take it from the others.
 * They continue if the hints do not fit in memory or the keys are new, and then they count.
 */
public final class HintMissFilter {
  /** Longer than a node takes to load the hints that fit in its memory. */
  private static final double LASTING_SECONDS = 60;

  /** A site whose samples show no miss for this long has its hints. */
  private static final double GAP_SECONDS = 5;

  private record Source(SiteId origin, int keySpaceId) {}

  private record Run(double startSeconds, double lastSeconds) {}

  private final Map<Source, Run> runs = new HashMap<>();

  /** Returns {@code samples} without the transient reads of {@code hintedKeySpaceIds}. */
  public List<OperationSample> filterSamples(
      SiteId origin,
      List<OperationSample> samples,
      Set<Integer> hintedKeySpaceIds,
      double nowSeconds) {
    runs.values().removeIf(run -> nowSeconds - run.lastSeconds() > GAP_SECONDS);
    samples.stream()
        .flatMap(sample -> sample.accesses().stream())
        .filter(access -> isMiss(access, hintedKeySpaceIds))
        .forEach(
            access ->
                runs.merge(
                    toSource(origin, access),
                    new Run(nowSeconds, nowSeconds),
                    (previous, _) -> new Run(previous.startSeconds(), nowSeconds)));
    return removeTransientReads(origin, samples, hintedKeySpaceIds);
  }

  /**
   * As {@link #filterSamples}, for older {@code samples}, which are no evidence of present misses.
   */
  public List<OperationSample> removeTransientReads(
      SiteId origin, List<OperationSample> samples, Set<Integer> hintedKeySpaceIds) {
    Predicate<KeyAccess> isKept =
        access -> !isMiss(access, hintedKeySpaceIds) || isLasting(toSource(origin, access));
    return samples.stream()
        .map(
            sample ->
                new OperationSample(
                    sample.weight(),
                    sample.accesses().stream().filter(isKept).toList(),
                    sample.latencyMicros()))
        .toList();
  }

  private static boolean isMiss(KeyAccess access, Set<Integer> hintedKeySpaceIds) {
    return (access.kind() == KeyAccess.Kind.SNAPSHOT_READ
            || access.kind() == KeyAccess.Kind.LOCKING_READ)
        && hintedKeySpaceIds.contains(StorageKeys.getKeySpaceId(access.key()));
  }

  private static Source toSource(SiteId origin, KeyAccess access) {
    return new Source(origin, StorageKeys.getKeySpaceId(access.key()));
  }

  private boolean isLasting(Source source) {
    Run run = runs.get(source);
    return run != null && run.lastSeconds() - run.startSeconds() >= LASTING_SECONDS;
  }
}
