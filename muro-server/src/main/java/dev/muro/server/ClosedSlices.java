package dev.muro.server;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.Clock;
import dev.muro.common.ClusterFeature;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.resource.BackgroundBudget;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.Layout;
import dev.muro.storage.rocks.RocksStore;
import dev.muro.storage.segment.SealScheduler;
import dev.muro.storage.segment.SegmentLimits;
import dev.muro.types.KeyCodec;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Tells a node's store which of its spans belong to slices that are rarely written. Thread-safe.
 */
record ClosedSlices(
    NodeId self,
    ClusterTopology topology,
    Supplier<Catalog> catalog,
    GroupDirectory groups,
    Clock clock) {
  /**
   * Starts to store those spans of {@code store} as column segments, until the result is closed.
   */
  AutoCloseable startSealing(RocksStore store, BackgroundBudget budget) {
    return new SealScheduler(
            store.createSealer(), SegmentLimits.DEFAULT, this::listSpans, budget, System::nanoTime)
        .startPolling();
  }

  /** Returns the spans of this node's groups, each table's newest slice first. */
  private List<Span> listSpans() {
    List<Span> spans = new ArrayList<>();
    if (!topology.isActive(ClusterFeature.COLUMN_SEGMENTS)) {
      return spans;
    }
    Layout layout = groups.getLayout();
    for (TableDescriptor table : catalog.get().tables().values()) {
      for (int keySpaceId : listKeySpaces(table.layout()).reversed()) {
        for (Layout.Segment part : layout.partitionSpan(StorageKeys.createSpan(keySpaceId))) {
          if (part.route().descriptor().voters().contains(self)) {
            spans.add(part.span());
          }
        }
      }
    }
    return spans;
  }

  /**
   * The rows of a past slice are sealed before it closes, which reads them and may drop its
   * indexes. A wrong clock only makes a node seal early or late, since sealed rows can still be
   * written.
   */
  private List<Integer> listKeySpaces(TableLayout layout) {
    Instant now = Instant.EPOCH.plusNanos(clock.getWallNanos());
    List<Integer> keySpaceIds = new ArrayList<>();
    for (int index = 1; index < layout.slices().size(); index++) {
      Instant end =
          switch (KeyCodec.decode(layout.slices().get(index).lowerBound()).getFirst()) {
            case Instant instant -> instant;
            case LocalDateTime time -> time.toInstant(ZoneOffset.UTC);
            case LocalDate date -> date.atStartOfDay().toInstant(ZoneOffset.UTC);
            case null, default -> Instant.MAX;
          };
      TableLayout.Slice slice = layout.slices().get(index - 1);
      if (slice.isClosed()) {
        keySpaceIds.addAll(slice.listKeySpaces());
      } else if (end.isBefore(now)) {
        keySpaceIds.addAll(slice.keySpaceIds());
      }
    }
    return keySpaceIds;
  }
}
