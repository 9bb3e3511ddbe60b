package dev.muro.storage.memory;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Disk;
import dev.muro.common.DiskFile;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.Direction;
import dev.muro.storage.ExportRanges;
import dev.muro.storage.FileManifest;
import dev.muro.storage.PointWrites;
import dev.muro.storage.RangeExport;
import dev.muro.storage.RangeImport;
import dev.muro.storage.Store;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.cache.RowCache;
import dev.muro.storage.cache.Tail;
import dev.muro.storage.cache.TailShape;
import dev.muro.storage.mvcc.DeletedRuns;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic store for small amounts of data. A flush writes all entries to one file on a
 * {@link Disk}, so a simulated crash, wipe or rollback of that disk affects the store as well.
 */
public final class MemoryStore implements Store {
  private record Image(Map<Bytes, Bytes> entries) {}

  private static final Codec<Image> IMAGE_CODEC = Codec.of(Image.class);
  private static final String FILE_NAME = "store";
  private static final String TEMPORARY_FILE_NAME = "store.tmp";

  private final Disk disk;
  private final DeletedRuns deletedRuns = new DeletedRuns(() -> 0);
  private @Nullable RowCache rowCache;
  private @Nullable Runnable diskReadListener;
  private BooleanSupplier isColdRead = () -> false;
  private NavigableMap<Bytes, Bytes> entries = new TreeMap<>();

  /** The open views of {@code entries}. A write copies the map while there are any. */
  private AtomicInteger viewCount = new AtomicInteger();

  /** Opens the store that was last flushed to {@code disk}, or an empty one. */
  public MemoryStore(Disk disk) {
    this.disk = disk;
    try {
      if (disk.list().contains(FILE_NAME)) {
        entries.putAll(readImage(FILE_NAME));
      }
    } catch (IOException e) {
      throw new StoreException("cannot list the files of the store", e);
    }
  }

  /** Makes reads go through the smallest row cache, as they do in a real store. */
  public void enableRowCache() {
    rowCache = new RowCache(new UncachedReader(), 0);
  }

  /** Makes each miss of the row cache a read of the disk, and reports those of point reads. */
  public void simulateSlowDisk(Runnable listener) {
    diskReadListener = listener;
  }

  @Override
  public boolean isWaitingForDisk() {
    return diskReadListener != null;
  }

  private final class UncachedReader implements StoreReader {
    @Override
    public @Nullable Bytes get(Bytes key) {
      if (diskReadListener != null && RowCache.isCacheable(key)) {
        diskReadListener.run();
      }
      synchronized (MemoryStore.this) {
        return entries.get(key);
      }
    }

    @Override
    public StoreIterator openIterator(Span range, Direction direction) {
      MapView view = openMapView();
      return view.openIterator(range, direction, view::close);
    }
  }

  private StoreReader getReader() {
    return rowCache == null ? new UncachedReader() : rowCache;
  }

  @Override
  public @Nullable RowCache getRowCache() {
    return rowCache;
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    return getReader().get(key);
  }

  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    return getReader().openIterator(range, direction);
  }

  @Override
  public synchronized void write(WriteBatch batch) {
    if (viewCount.get() > 0) {
      entries = new TreeMap<>(entries);
      viewCount = new AtomicInteger();
    }
    batch.getDeletedRanges().forEach(range -> getRange(range).clear());
    PointWrites writes = batch.getPointWrites();
    for (int index = 0; index < writes.size(); index++) {
      Bytes key = writes.getKey(index);
      Bytes value = writes.getValue(index);
      Invariants.check(
          !writes.isInserted(index) || !entries.containsKey(key),
          "the inserted key %s is present",
          key);
      if (value == null) {
        entries.remove(key);
      } else {
        entries.put(key, value);
      }
    }
    if (rowCache != null) {
      rowCache.recordWrite(batch);
    }
    deletedRuns.recordWrite(batch);
  }

  @Override
  public DeletedRuns getDeletedRuns() {
    return deletedRuns;
  }

  @Override
  public StoreView openView() {
    return openMapView();
  }

  @Override
  public RowCache createRemoteCache() {
    return new RowCache(this, 0).createRemoteCache();
  }

  @Override
  public StoreView openScanView() {
    return openMapView();
  }

  private synchronized MapView openMapView() {
    viewCount.incrementAndGet();
    return new MapView(entries, viewCount::decrementAndGet);
  }

  @Override
  public synchronized void flush() {
    writeImage(FILE_NAME, entries);
  }

  static Bytes encodeImage(Map<Bytes, Bytes> content) {
    return IMAGE_CODEC.encode(new Image(content));
  }

  static Map<Bytes, Bytes> decodeImage(Bytes encoded) {
    return IMAGE_CODEC.decode(encoded).entries();
  }

  Map<Bytes, Bytes> readImage(String name) {
    try (DiskFile file = disk.open(name)) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.read(0, content);
      return decodeImage(Bytes.wrap(content.array()));
    } catch (IOException e) {
      throw new StoreException("cannot read file " + name, e);
    }
  }

  synchronized void writeImage(String name, Map<Bytes, Bytes> content) {
    try {
      try (DiskFile file = disk.open(TEMPORARY_FILE_NAME)) {
        file.truncate(0);
        file.write(0, ByteBuffer.wrap(encodeImage(content).unwrap()));
        file.sync();
      }
      disk.rename(TEMPORARY_FILE_NAME, name);
    } catch (IOException e) {
      throw new StoreException("cannot write file " + name, e);
    }
  }

  @Override
  public synchronized long estimateSizeBytes(Span range) {
    return getRange(range).entrySet().stream().mapToLong(MemoryStore::getSizeBytes).sum();
  }

  private static long getSizeBytes(Map.Entry<Bytes, Bytes> entry) {
    return (long) entry.getKey().length() + entry.getValue().length();
  }

  private Map<Bytes, Bytes> getRange(Span range) {
    return entries.subMap(range.start(), range.end());
  }

  @Override
  public RangeExport openExport(StoreView view, List<Span> ranges) {
    NavigableMap<Bytes, Bytes> copy = new TreeMap<>();
    try (view) {
      for (Span range : ranges) {
        try (StoreIterator entries = view.openIterator(range, Direction.FORWARD)) {
          while (entries.next()) {
            copy.put(entries.getKey(), entries.getValue());
          }
        }
      }
    }
    List<FileManifest.Entry> files = new ArrayList<>();
    ExportRanges remaining = new ExportRanges(ranges);
    return new RangeExport() {
      @Override
      public StoreReader getReader() {
        return new MapView(copy, () -> {});
      }

      @Override
      public boolean containsRange(Span range) {
        return remaining.containsRange(range);
      }

      @Override
      public void excludeRange(Span range) {
        remaining.excludeRange(range);
      }

      @Override
      public @Nullable Bytes readChunk(int maxBytes) {
        for (Span range = remaining.pollRange(); range != null; range = remaining.pollRange()) {
          Map<Bytes, Bytes> chunk = new LinkedHashMap<>();
          Bytes end = range.end();
          long byteCount = 0;
          for (Map.Entry<Bytes, Bytes> entry : copy.subMap(range.start(), range.end()).entrySet()) {
            if (byteCount >= maxBytes) {
              end = entry.getKey();
              remaining.addRange(new Span(end, range.end()));
              break;
            }
            chunk.put(entry.getKey(), entry.getValue());
            byteCount += getSizeBytes(entry);
          }
          if (!chunk.isEmpty()) {
            Bytes image = encodeImage(chunk);
            files.add(
                new FileManifest.Entry(
                    new Span(range.start(), end), FileManifest.Digest.of(image)));
            return image;
          }
        }
        return null;
      }

      @Override
      public FileManifest getManifest() {
        return new FileManifest(List.copyOf(files));
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public RangeImport openImport(long id) {
    return new MemoryImport(this, disk, id);
  }

  @Override
  public List<Long> listImports() {
    return MemoryImport.listIds(disk);
  }

  /** Does not flush, so that a simulated stop loses as much as a crash. */
  @Override
  public void close() {}

  /** Makes {@link #getNonBlockingReader} refuse each read for which {@code isColdRead} is true. */
  public void setColdReads(BooleanSupplier isColdRead) {
    this.isColdRead = isColdRead;
  }

  @Override
  public StoreReader getNonBlockingReader() {
    return new StoreReader() {
      @Override
      public @Nullable Bytes get(Bytes key) {
        return requireWarm().get(key);
      }

      @Override
      public @Nullable Tail readTail(TailShape shape, Bytes prefix) {
        return requireWarm().readTail(shape, prefix);
      }

      @Override
      public StoreIterator openIterator(Span range, Direction direction) {
        return requireWarm().openIterator(range, direction);
      }
    };
  }

  private StoreReader requireWarm() {
    if (isColdRead.getAsBoolean()) {
      throw new ColdReadException("the simulated read needs the disk", null);
    }
    return rowCache != null && isWaitingForDisk()
        ? rowCache.createReader(RowCache.COLD_STORE)
        : this;
  }
}
