package dev.muro.storage.buffer;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.segment.SealedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers batches in {@link Segment}s, each of which a thread writes to the base store as one
 * batch. The base thus always holds a prefix of the batches, as {@link Store} requires, and gets a
 * key that is overwritten within a segment only once. Thread-safe.
 */
public final class WriteBehindBuffer implements StoreReader, AutoCloseable {
  /**
   * Beyond this size of all segments, a large batch should wait, which leaves room for small ones.
   */
  private static final long LARGE_BATCH_LIMIT_BYTES = 3 << 20;

  /** Beyond this many segments, every batch should wait, since a read searches all of them. */
  private static final int SMALL_BATCH_LIMIT_COUNT = 12;

  /** Beyond either of these limits, a caller of {@link #write} writes the oldest segment itself. */
  private static final int MAX_SEGMENT_COUNT = 16;

  private static final long MAX_BUFFERED_BYTES = 24 << 20;

  /** Beyond this size of all segments, a small batch should wait too. */
  private static final long SMALL_BATCH_LIMIT_BYTES = 16 << 20;

  private final StoreReader base;
  private final Consumer<NetWrites> baseWriter;
  private final long delayNanos;
  private final Thread thread;

  /** Held during each call of {@link #baseWriter}. Taken before this object's monitor. */
  private final ReentrantLock baseLock = new ReentrantLock();

  /** Oldest first. A segment is removed only after the base has it. Replaced under the monitor. */
  private volatile List<Segment> segments = List.of();

  /** The last segment, while it accepts batches. Changed under the monitor. */
  private volatile @Nullable Segment openSegment;

  /** For the successor of a segment that was written before it was full. Guarded by the monitor. */
  private Segment.Capacity nextCapacity = Segment.Capacity.MAX;

  private volatile @Nullable RuntimeException failure;
  private volatile boolean closed;

  /**
   * Creates a buffer and starts its thread.
   *
   * @param baseWriter applies a batch to {@code base} atomically
   * @param delayNanos the age at which a segment that is not full is written
   */
  public WriteBehindBuffer(StoreReader base, Consumer<NetWrites> baseWriter, long delayNanos) {
    this.base = base;
    this.baseWriter = baseWriter;
    this.delayNanos = delayNanos;
    thread = Thread.ofPlatform().name("store-writer").daemon().start(this::runWriter);
  }

  /** Applies {@code batch} atomically. Throws if the base has failed to write an earlier one. */
  public void write(WriteBatch batch) {
    checkNoFailure();

    if (!appendBatch(batch)) {
      return;
    }
    LockSupport.unpark(thread);
    for (Segment oldest : segments) {
      if (segments.size() > MAX_SEGMENT_COUNT || countBufferedBytes() > MAX_BUFFERED_BYTES) {
        writeSegment(oldest);
      } else {
        break;
      }
    }
  }

  /** See {@link Store#hasCapacity}. After a failure, a write does not wait either: it throws. */
  public boolean hasCapacity(int batchBytes) {
    return failure != null
        || (batchBytes > Store.LARGE_BATCH_BYTES
            ? countBufferedBytes() <= LARGE_BATCH_LIMIT_BYTES
            : segments.size() <= SMALL_BATCH_LIMIT_COUNT
                && countBufferedBytes() <= SMALL_BATCH_LIMIT_BYTES);
  }

  /** Writes every batch that was applied before the call to the base. Blocking. */
  public void drain() {
    segments.forEach(this::writeSegment);
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    return new OverlayReader(segments, base).get(key);
  }

  @Override
  public List<@Nullable Bytes> getAll(List<Bytes> keys) {
    return new OverlayReader(segments, base).getAll(keys);
  }

  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    return new OverlayReader(segments, base).openIterator(range, direction);
  }

  /** Returns a reader of this buffer on top of {@code baseReader}, another reader of the base. */
  public StoreReader createReader(StoreReader baseReader) {
    return new StoreReader() {
      @Override
      public @Nullable Bytes get(Bytes key) {
        return new OverlayReader(segments, baseReader).get(key);
      }

      @Override
      public StoreIterator openIterator(Span range, Direction direction) {
        return new OverlayReader(segments, baseReader).openIterator(range, direction);
      }
    };
  }

  /** Opens a view on top of the view of the base that {@code baseViewOpener} opens. */
  public synchronized StoreView openView(Supplier<StoreView> baseViewOpener) {
    // The monitor keeps segments from growing or being removed between these two steps.
    StoreView baseView = baseViewOpener.get();
    OverlayReader reader = new OverlayReader(segments, baseView);
    return new StoreView() {
      private volatile boolean viewClosed;

      @Override
      public @Nullable Bytes get(Bytes key) {
        return getReader().get(key);
      }

      @Override
      public List<@Nullable Bytes> getAll(List<Bytes> keys) {
        return getReader().getAll(keys);
      }

      @Override
      public StoreIterator openIterator(Span range, Direction direction) {
        return getReader().openIterator(range, direction);
      }

      @Override
      public @Nullable SealedRange findSealedRange(Span range) {
        SealedRange sealed = baseView.findSealedRange(range);
        return sealed == null ? null : sealed.excludeChanges(reader.listChanges(sealed.range()));
      }

      @Override
      public void close() {
        viewClosed = true;
        baseView.close();
      }

      private StoreReader getReader() {
        if (viewClosed) {
          throw new IllegalStateException("the store view is closed");
        }
        return reader;
      }
    };
  }

  /** Returns the size of the keys and values in {@code range} that the base may lack. */
  public long measureBufferedBytes(Span range) {
    return new OverlayReader(segments, base).measureBufferedBytes(range);
  }

  /** Drains the buffer and stops its thread. No call of {@link #write} may run or follow. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
    baseLock.lock();
    try {
      if (failure == null) {
        drain();
      }
    } finally {
      baseLock.unlock();
    }
  }

  /** Returns whether {@code batch} started a segment. */
  private synchronized boolean appendBatch(WriteBatch batch) {
    Segment open = openSegment;
    if (open != null && open.canAppend(batch)) {
      open.appendWrites(batch);
      return false;
    }
    Segment segment =
        new Segment(batch, open == null ? nextCapacity : Segment.Capacity.MAX, System.nanoTime());
    List<Segment> extended = new ArrayList<>(segments);
    extended.add(segment);
    segments = List.copyOf(extended);
    openSegment = segment;
    return true;
  }

  private long countBufferedBytes() {
    long byteCount = 0;
    for (Segment segment : segments) {
      byteCount += segment.getCapacityBytes();
    }
    return byteCount;
  }

  /** Writes {@code segment}, whose predecessors have been written, unless it has been too. */
  private void writeSegment(Segment segment) {
    baseLock.lock();
    try {
      if (!segments.contains(segment)) {
        return;
      }
      checkNoFailure();
      sealSegment(segment);
      baseWriter.accept(segment);
      removeFirstSegment();
    } catch (RuntimeException e) {
      failure = failure == null ? e : failure;
      throw e;
    } finally {
      baseLock.unlock();
    }
  }

  private synchronized void sealSegment(Segment segment) {
    if (segment.equals(openSegment)) {
      openSegment = null;
      nextCapacity = segment.planNextCapacity();
    }
  }

  private synchronized void removeFirstSegment() {
    segments = List.copyOf(segments.subList(1, segments.size()));
  }

  private void checkNoFailure() {
    RuntimeException cause = failure;
    if (cause != null) {
      throw new StoreException(
          "the write of buffered batches failed: " + cause.getMessage(), cause);
    }
  }

  private void runWriter() {
    while (!closed) {
      List<Segment> current = segments;
      long waitNanos =
          switch (current.size()) {
            case 0 -> Long.MAX_VALUE;
            case 1 ->
                current.getFirst().isOversized()
                    ? 0
                    : delayNanos - (System.nanoTime() - current.getFirst().getCreatedNanos());
            default -> 0;
          };
      if (waitNanos > 0) {
        LockSupport.parkNanos(waitNanos);
        continue;
      }
      try {
        writeSegment(current.getFirst());
      } catch (RuntimeException e) {
        // The next write or drain throws the recorded failure.
        return;
      }
    }
  }
}
