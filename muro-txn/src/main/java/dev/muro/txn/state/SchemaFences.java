package dev.muro.txn.state;

import dev.muro.common.AddedField;
import dev.muro.common.Codec;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.SnapshotMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The schema versions below which a group rejects requests for some of its keys. Immutable.
 *
 * @param fences in ascending order of version
 */
public record SchemaFences(List<Fence> fences) {
  static final SchemaFences NONE = new SchemaFences(List.of());
  static final Codec<SchemaFences> CODEC = Codec.ofStored(SchemaFences.class);

  /**
   * Beyond this, the oldest fences become one over all keys, which only a very old transaction
   * meets.
   */
  private static final int MAX_FENCE_COUNT = 64;

  /** The limit on the fences of dropped keys, while a snapshot may still precede the oldest. */
  private static final int MAX_DROP_FENCE_COUNT = 512;

  /** The same for the fences that spare snapshots. A merge of these can fail a snapshot. */
  private static final int MAX_SPARING_FENCE_COUNT = 16_384;

  /** In a longer list, the oldest fences that spare snapshots have one span, and about 30 bytes. */
  private static final int MAX_DETAILED_FENCE_COUNT = 1024;

  /** The oldest snapshot can have a catalog that these fences before it have outdated elsewhere. */
  private static final int RETAINED_EXPIRED_COUNT = 32;

  private static final int MAX_MERGED_SPAN_COUNT = 256;

  private static final Comparator<Fence> ORDER =
      Comparator.comparingLong(Fence::schemaVersion).thenComparing(Fence::sparesSnapshots);

  /**
   * Requests for {@code spans} must have at least {@code schemaVersion}.
   *
   * @param snapshotBound snapshots below this timestamp are exempt; 0 exempts none. It counts as a
   *     commit of the group, and every commit that uses a later catalog is above it
   */
  public record Fence(long schemaVersion, List<Span> spans, @AddedField long snapshotBound) {
    boolean sparesSnapshots() {
      return snapshotBound > 0;
    }

    /** Returns whether a request of {@code requestVersion} for {@code ranges} is rejected. */
    public boolean rejectsRequest(List<KeyRange> ranges, long requestVersion) {
      return requestVersion < schemaVersion
          && spans.stream()
              .map(KeyRange::ofSpan)
              .anyMatch(span -> ranges.stream().anyMatch(span::overlaps));
    }
  }

  /** Returns the version of the newest fence, or 0. */
  public long getHighestVersion() {
    return fences.isEmpty() ? 0 : fences.getLast().schemaVersion();
  }

  /** Returns the rejection of a request for {@code ranges}, or null if its version suffices. */
  public @Nullable Response findRejection(List<KeyRange> ranges, long schemaVersion) {
    return findRejection(ranges, schemaVersion, Long.MAX_VALUE);
  }

  /** Returns the rejection of {@code read} when it is served in {@code mode}, or null. */
  public @Nullable Response findRejection(Request.SnapshotRead read, SnapshotMode mode) {
    // The other modes rely on newer versions, which writers of a later schema may not write here.
    return findRejection(
        read.listRanges(),
        read.schemaVersion(),
        mode == SnapshotMode.EXACT ? read.timestamp() : Long.MAX_VALUE);
  }

  private @Nullable Response findRejection(
      List<KeyRange> ranges, long schemaVersion, long timestamp) {
    for (int index = fences.size() - 1;
        index >= 0 && schemaVersion < fences.get(index).schemaVersion();
        index--) {
      if (timestamp >= fences.get(index).snapshotBound()
          && fences.get(index).rejectsRequest(ranges, schemaVersion)) {
        return new Response.StaleSchema(fences.get(index).schemaVersion());
      }
    }
    return null;
  }

  /** Returns these fences and {@code added}. No snapshot is below {@code collectionThreshold}. */
  public SchemaFences addFences(List<Fence> added, long collectionThreshold) {
    return addFences(added, collectionThreshold, MAX_SPARING_FENCE_COUNT);
  }

  SchemaFences addFences(List<Fence> added, long collectionThreshold, int maxSparingCount) {
    List<Fence> sorted = new ArrayList<>(fences);
    for (Fence fence : added) {
      if (!fence.spans().isEmpty()) {
        int index = Collections.binarySearch(sorted, fence, ORDER);
        if (index >= 0) {
          sorted.set(index, mergeFences(sorted.get(index), fence));
        } else {
          sorted.add(-index - 1, fence);
        }
      }
    }
    int expiredIndex = sorted.size() - 1;
    while (expiredIndex >= 0
        && !(sorted.get(expiredIndex).sparesSnapshots()
            && sorted.get(expiredIndex).snapshotBound() <= collectionThreshold)) {
      expiredIndex--;
    }
    int removedCount =
        Math.min(sorted.size() - MAX_FENCE_COUNT, expiredIndex - RETAINED_EXPIRED_COUNT);
    if (removedCount > 0) {
      long bound =
          sorted.stream()
              .limit(removedCount + 1)
              .mapToLong(Fence::snapshotBound)
              .min()
              .orElseThrow();
      sorted.subList(0, removedCount).clear();
      sorted.set(0, new Fence(sorted.getFirst().schemaVersion(), List.of(Span.ALL), bound));
    }
    int sparingCount = (int) sorted.stream().filter(Fence::sparesSnapshots).count();
    for (int count = sorted.size() - sparingCount; count > MAX_DROP_FENCE_COUNT; count--) {
      mergeCheapestPair(sorted, false, collectionThreshold);
    }
    for (int count = sparingCount; count > maxSparingCount; count--) {
      mergeCheapestPair(sorted, true, collectionThreshold);
    }
    // Wider spans reject no snapshot that has the catalog of its timestamp.
    for (int index = 0; index < sorted.size() - MAX_DETAILED_FENCE_COUNT; index++) {
      if (sorted.get(index).sparesSnapshots() && sorted.get(index).spans().size() > 1) {
        sorted.set(index, coverSpans(sorted.get(index)));
      }
    }
    return new SchemaFences(List.copyOf(sorted));
  }

  private static Fence coverSpans(Fence fence) {
    List<Span> spans = SpanSets.normalize(fence.spans());
    return new Fence(
        fence.schemaVersion(),
        List.of(new Span(spans.getFirst().start(), spans.getLast().end())),
        fence.snapshotBound());
  }

  /**
   * Merges two successive fences of one kind. Those that spare no snapshots guard dropped keys, and
   * keep their spans. Those that spare some then reject the snapshots between their bounds, so the
   * closest are chosen.
   */
  private static void mergeCheapestPair(
      List<Fence> sorted, boolean sparesSnapshots, long collectionThreshold) {
    List<Integer> indexes =
        IntStream.range(0, sorted.size())
            .filter(index -> sorted.get(index).sparesSnapshots() == sparesSnapshots)
            .boxed()
            .toList();
    int bestPosition = 1;
    long bestCost = Long.MAX_VALUE;
    for (int position = 1; position < indexes.size(); position++) {
      long cost =
          computeMergeCost(
              sorted.get(indexes.get(position - 1)),
              sorted.get(indexes.get(position)),
              collectionThreshold);
      if (cost <= bestCost) {
        bestPosition = position;
        bestCost = cost;
      }
    }
    int olderIndex = indexes.get(bestPosition - 1);
    int newerIndex = indexes.get(bestPosition);
    Fence merged = mergeFences(sorted.get(newerIndex), sorted.get(olderIndex));
    if (merged.spans().size() > MAX_MERGED_SPAN_COUNT) {
      merged = coverSpans(merged);
    }
    sorted.set(newerIndex, merged);
    sorted.remove(olderIndex);
  }

  private static long computeMergeCost(Fence older, Fence newer, long collectionThreshold) {
    if (!older.sparesSnapshots()) {
      return older.spans().contains(Span.ALL)
          ? Long.MAX_VALUE
          : (long) older.spans().size() + newer.spans().size();
    }
    // The oldest snapshot is at the threshold, and may be a version behind the fence before it.
    return older.snapshotBound() <= collectionThreshold
        ? Long.MAX_VALUE
        : Math.abs(newer.snapshotBound() - older.snapshotBound());
  }

  /** The result has the version of {@code first}, and rejects all that either rejects below it. */
  private static Fence mergeFences(Fence first, Fence second) {
    return new Fence(
        first.schemaVersion(),
        SpanSets.union(first.spans(), second.spans()),
        Math.min(first.snapshotBound(), second.snapshotBound()));
  }
}
