package dev.muro.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreView;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A snapshot of RocksDB on top of the segments of that time, whose files it keeps. */
public final class MergedView implements StoreView {
  private final SegmentSet set;
  private final EmptyKeySpaces emptyKeySpaces;
  private final StoreView database;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private MergedView(SegmentSet set, EmptyKeySpaces emptyKeySpaces, StoreView database) {
    this.emptyKeySpaces = emptyKeySpaces;
    this.set = set;
    this.database = database;
  }

  /** Opens a view on top of a snapshot that {@code snapshotOpener} opens. */
  public static StoreView open(SegmentManifest manifest, Supplier<StoreView> snapshotOpener) {
    while (true) {
      SegmentSet set = manifest.acquireSet();
      MergedView view;
      try {
        view = new MergedView(set, manifest.getEmptyKeySpaces(), snapshotOpener.get());
      } catch (RuntimeException e) {
        set.release();
        throw e;
      }
      if (manifest.isCurrent(set) && view.emptyKeySpaces.equals(manifest.getEmptyKeySpaces())) {
        return view;
      }
      view.close();
    }
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    acquireSet();
    try {
      return MergedReader.readValue(set, database, key, true);
    } finally {
      set.release();
    }
  }

  @Override
  public List<@Nullable Bytes> getAll(List<Bytes> keys) {
    acquireSet();
    try {
      return MergedReader.readValues(set, database, database, keys, true);
    } finally {
      set.release();
    }
  }

  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    if (emptyKeySpaces.containsRange(range)) {
      return EmptyKeySpaces.createIterator();
    }
    StoreIterator iterator = MergedReader.tryOpenIterator(set, database, range, direction, true);
    if (iterator == null) {
      throw createClosedError();
    }
    return iterator;
  }

  @Override
  public @Nullable SealedRange findSealedRange(Span range) {
    List<Extent> extents = set.listSealedExtents(range);
    return extents.isEmpty()
        ? null
        : extents
            .getFirst()
            .segment()
            .findUniformPrefix(requireNonNull(extents.getFirst().range().intersect(range)));
  }

  /** Another thread may close the view during a read. */
  private void acquireSet() {
    if (!set.tryAcquire()) {
      throw createClosedError();
    }
  }

  private static IllegalStateException createClosedError() {
    return new IllegalStateException("the store view is closed");
  }

  @Override
  public void close() {
    if (isClosed.compareAndSet(false, true)) {
      set.release();
      database.close();
    }
  }
}
