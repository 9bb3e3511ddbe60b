package dev.muro.server;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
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
import java.time.Instant;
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
    Instant now = Instant.EPOCH.plusNanos(clock.getWallNanos());
    for (TableDescriptor table : catalog.get().tables().values()) {
      for (int keySpaceId : table.layout().listSealedKeySpaces(now).reversed()) {
        for (Layout.Segment part : layout.partitionSpan(StorageKeys.createSpan(keySpaceId))) {
          if (part.route().descriptor().voters().contains(self)) {
            spans.add(part.span());
          }
        }
      }
    }
    return spans;
  }
}
