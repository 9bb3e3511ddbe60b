package dev.muro.allocator.workload;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
    List<OperationSample> filtered = new ArrayList<>();
    for (OperationSample sample : samples) {
      List<KeyAccess> accesses = new ArrayList<>();
      for (KeyAccess access : sample.accesses()) {
        int keySpaceId = StorageKeys.getKeySpaceId(access.key());
        if (sample.isBulkWrite()
            || access.kind() == KeyAccess.Kind.WRITE
            || !hintedKeySpaceIds.contains(keySpaceId)
            || recordMiss(new Source(origin, keySpaceId), nowSeconds) >= LASTING_SECONDS) {
          accesses.add(access);
        }
      }
      filtered.add(new OperationSample(sample.weight(), accesses));
    }
    return filtered;
  }

  /** Returns for how many seconds {@code source} has been missing. */
  private double recordMiss(Source source, double nowSeconds) {
    Run run =
        runs.merge(
            source,
            new Run(nowSeconds, nowSeconds),
            (previous, _) -> new Run(previous.startSeconds(), nowSeconds));
    return nowSeconds - run.startSeconds();
  }
}
