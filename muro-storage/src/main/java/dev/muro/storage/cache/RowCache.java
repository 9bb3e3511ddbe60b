package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.MemoryPages;
import dev.muro.common.Span;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds the newest versions in memory: all of them in {@link ResidentSpan}s, and elsewhere the
 * results of recent point reads and short prefix scans. It holds {@link Tail}s in the same two
 * ways. Writes update both instead of dropping them, because the rows that tellers read most are
 * also written most.
 *
 * <p>A write to a resident key skips the results, so a range's results are cleared when it stops
 * being resident, and no scan that overlaps a resident part uses them.
 *
 * <p>Thread-safe, provided that no two threads write one key at once. Readers never wait. A result
 * from the store is cached only if the lock is free, and no write was reported for its key
 * meanwhile.
 */
public final class RowCache implements StoreReader, AutoCloseable {
  /** Only this many entries of a scan are cached. */
  public static final int MAX_SCAN_ENTRY_COUNT = CachedScan.MAX_ENTRY_COUNT;

  /** Outlasts a write to the page, unless the writer is preempted. The read then misses. */
  static final int MAX_READ_ATTEMPTS = 32;

  static final int POINT_KIND = 0;

  /** Point reads, and scans in both directions. */
  private static final int KIND_COUNT = 3;

  @SuppressWarnings("StaticAssignmentOfThrowable") // A miss is frequent and needs no stack trace.
  private static final ColdReadException MISS =
      new ColdReadException("the key is not cached", null);

  /** A source whose reads all throw {@link ColdReadException}. */
  public static final StoreReader COLD_STORE =
      new StoreReader() {
        @Override
        public Bytes get(Bytes key) {
          throw MISS;
        }

        @Override
        public StoreIterator openIterator(Span range, Direction direction) {
          throw MISS;
        }
      };

  /** A stored version is never empty, so this value marks an absent key. */
  private static final byte[] ABSENT = {};

  private static final List<Direction> DIRECTIONS = List.of(Direction.values());

  /** The section byte and the key space, which every cached prefix exceeds. */
  private static final int KEY_SPACE_END = 5;

  private static final int LENGTH_MASK_COUNT = 256;
  private static final Span CACHED_SECTION =
      Span.ofPrefix(Bytes.of(StoreKeys.NEWEST_VERSION_SECTION));

  private final StoreReader store;
  private final RingTable table;

  private final PageMemory pageMemory;
  private final ResidentSpans spans;
  private final ReadSampler sampler = new ReadSampler();

  /** Held while the table or a span is changed. */
  private final ReentrantLock lock;

  /** Added to each kind, so that caches can share a table. */
  private final int kindOffset;

  private final TailCaches tails;
  private final RingSizer ringSizer = new RingSizer();

  private final ScanUpdater scanUpdater = new ScanUpdater();

  /**
   * Indexed like {@link #prefixLengthMasks}: the most entries that a scan has read, or 0 until one
   * has stopped early. Writes extend no scan beyond it.
   */
  private final int[] scanLimits = new int[DIRECTIONS.size() * LENGTH_MASK_COUNT];

  /** The lowest kind that no cache of {@link #table} uses. */
  private final AtomicInteger nextKind;

  /** By the low byte of the key space, whether a written key is cached before it is read. */
  private final boolean[] cachesWrites = new boolean[LENGTH_MASK_COUNT];

  /** By the low byte of the key space, whether the result of a point read may be cached. */
  private final boolean[] hasPointResults = new boolean[LENGTH_MASK_COUNT];

  /**
   * By direction and the low byte of the key space, a bit for each length that a scanned prefix has
   * had. A write looks up only these prefixes of its key.
   */
  private final AtomicLongArray prefixLengthMasks =
      new AtomicLongArray(DIRECTIONS.size() * LENGTH_MASK_COUNT);

  /** Creates a cache of {@code store} with this much native memory for results and for spans. */
  private RowCache(StoreReader store, long resultBytes, long residentBytes) {
    this(
        store,
        new RingTable(resultBytes),
        new PageMemory(residentBytes),
        new ReentrantLock(),
        new AtomicInteger());
  }

  /** Creates a cache of {@code store} that grows to {@code maxBytes} of native memory. */
  public RowCache(StoreReader store, long maxBytes) {
    // The rest is for the buckets of the results.
    this(store, maxBytes / 20 * 3, maxBytes / 6 * 5);
  }

  private RowCache(
      StoreReader store,
      RingTable table,
      PageMemory pageMemory,
      ReentrantLock lock,
      AtomicInteger nextKind) {
    this.pageMemory = pageMemory;
    spans = new ResidentSpans(pageMemory, lock, table::clearRange, null);
    tails =
        new TailCaches(
            shape -> new TailCache(shape, pageMemory, table, allocateKinds(nextKind, 1), lock));
    this.store = store;
    this.table = table;
    this.lock = lock;
    this.nextKind = nextKind;
    kindOffset = allocateKinds(nextKind, KIND_COUNT);
  }

  private static int allocateKinds(AtomicInteger nextKind, int count) {
    return nextKind.getAndUpdate(kind -> Math.addExact(kind, count));
  }

  /**
   * Returns an empty cache of another node's store, which shares this cache's memory and ends with
   * {@link #removeAllSpans} instead of {@link #close}. {@link #putEntry} fills it, and a miss
   * throws {@link ColdReadException}.
   */
  public RowCache createRemoteCache() {
    return new RowCache(COLD_STORE, table, pageMemory, lock, nextKind);
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    return get(key, store);
  }

  private @Nullable Bytes get(Bytes key, StoreReader source) {
    if (!isCacheable(key)) {
      return source.get(key);
    }
    boolean isRemote = kindOffset > 0;
    if (isRemote) {
      sampler.recordRead(key, /* isScan= */ false);
    }
    Bytes value;
    try {
      value = readValue(key, source);
    } catch (ColdReadException miss) {
      // The caller may repeat the read in a view, which samples nothing.
      if (!isRemote) {
        sampler.recordRead(key, /* isScan= */ false);
      }
      throw miss;
    }
    // A store's filters answer most reads of absent keys.
    if (value != null && !isRemote) {
      sampler.recordRead(key, /* isScan= */ false);
    }
    return value;
  }

  private @Nullable Bytes readValue(Bytes key, StoreReader source) {
    Bytes value = spans.readValue(key, ResidentSpans.ABSENT);
    if (value != null || spans.findPage(key) != null) {
      return ResidentSpans.resolveValue(key, value, source);
    }
    return tails.excludesKey(key) ? null : readResult(key, source);
  }

  private @Nullable Bytes readResult(Bytes key, StoreReader source) {
    if (!hasPointResults[getKeySpaceIndex(key)]) {
      // Before the store is read, so that a write which this read misses changes its version.
      hasPointResults[getKeySpaceIndex(key)] = true;
      VarHandle.fullFence();
    }
    CacheKey point = createKey(POINT_KIND, key, key.length());
    long version = table.getVersion(point);
    byte[] cached = findEntry(point, version);
    if (cached != null) {
      return cached.length == 0 ? null : Bytes.wrap(cached);
    }
    Bytes value = source.get(key);
    fillEntry(point, value == null ? ABSENT : value.unwrap(), version);
    return value;
  }

  /** Unlike the store's, this iterator may see writes that follow its opening. */
  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    return openIterator(range, direction, store);
  }

  private StoreIterator openIterator(Span range, Direction direction, StoreReader source) {
    Bytes prefix = range.start();
    if (!isCacheable(prefix)) {
      return source.openIterator(range, direction);
    }
    sampler.recordRead(prefix, /* isScan= */ true);
    ResidentSpan span = spans.findResidentSpan(range);
    if (span != null) {
      return new ResidentIterator(span, range, direction, source);
    }
    if (!isCacheable(range) || spans.mayOverlapResidentKeys(range)) {
      return source.openIterator(range, direction);
    }
    // Before the store is read, so that a write which the scan misses changes its version.
    registerPrefix(direction, prefix);
    CacheKey scanKey = createKey(getKind(direction), prefix, prefix.length());
    long version = table.getVersion(scanKey);
    byte[] encoded = findEntry(scanKey, version);
    return new ReplayingIterator(
        source,
        range,
        direction,
        encoded == null
            ? CachedScan.UNKNOWN
            : CachedScan.decode(encoded, prefix.unwrap(), prefix.length()),
        scan -> fillEntry(scanKey, scan.encode(prefix.length()), version));
  }

  public ResidentSpans getResidentSpans() {
    return spans;
  }

  public ReadSampler getSampler() {
    return sampler;
  }

  private void registerPrefix(Direction direction, Bytes prefix) {
    int maskIndex = getMaskIndex(direction, prefix);
    long lengthBit = 1L << prefix.length();
    if ((prefixLengthMasks.get(maskIndex) & lengthBit) == 0) {
      prefixLengthMasks.updateAndGet(maskIndex, mask -> mask | lengthBit);
    }
  }

  @Override
  public @Nullable Tail readTail(TailShape shape, Bytes prefix) {
    return readTail(shape, prefix, store);
  }

  private @Nullable Tail readTail(TailShape shape, Bytes prefix, StoreReader source) {
    Bytes parentKey = shape.encodeParentKey(prefix);
    Tail resident = tails.findResidentTail(shape, parentKey, sampler);
    if (resident != null) {
      return resident;
    }
    // A scan of resident rows in the order of their keys needs no second copy of them.
    if (shape.sortColumns().isEmpty()
        && shape.sources().size() == 1
        && spans.isResident(Span.ofPrefix(parentKey))) {
      return null;
    }
    TailCache cache = tails.findCache(shape);
    if (cache == null && lock.tryLock()) {
      try {
        cache = tails.findOrAddCache(shape);
      } finally {
        lock.unlock();
      }
    }
    if (cache == null) {
      return null;
    }
    cache.wasRead = true;
    sampler.recordTailRead(parentKey, shape);
    return cache.readTail(parentKey, spans.createReader(source));
  }

  /** Returns the spans of the tails of {@code shape}, or null if it has none. Thread-safe. */
  @Nullable ResidentSpans findTailSpans(TailShape shape) {
    TailCache cache = tails.findCache(shape);
    return cache == null ? null : cache.spans;
  }

  /** Returns the spans of the tails of {@code shape}, or null if its rows have too many shapes. */
  public @Nullable ResidentSpans findOrAddTailSpans(TailShape shape) {
    if (tails.findCache(shape) == null) {
      changeTable(() -> tails.findOrAddCache(shape));
    }
    return findTailSpans(shape);
  }

  /** Stops updating the shapes that have no span and were not read since the previous call. */
  public void removeUnusedTails() {
    changeTable(tails::removeUnusedCaches);
  }

  /**
   * Returns memory of idle results to the system while the spans lack some, or takes it back. One
   * thread calls it every few seconds. Blocking.
   */
  public void resizeResults() {
    if (ringSizer.recordUsage(
        table.getAppendedBytes(), table.getCapacityBytes(), pageMemory.isShort())) {
      resizeResults(ringSizer.getDivisor());
    }
  }

  void resizeResults(int divisor) {
    MemorySegment unused;
    lock.lock();
    try {
      unused = table.resize(divisor);
    } finally {
      lock.unlock();
    }
    MemoryPages.releaseRange(unused);
  }

  /** Frees the spans of rows and of tails. */
  public void removeAllSpans() {
    changeTable(
        () -> {
          spans.removeAllSpans();
          tails.removeAllSpans();
        });
  }

  /** Returns a reader of this cache that sends its misses to {@code source}. */
  public StoreReader createReader(StoreReader source) {
    return new StoreReader() {
      @Override
      public @Nullable Bytes get(Bytes key) {
        return RowCache.this.get(key, source);
      }

      @Override
      public @Nullable Tail readTail(TailShape shape, Bytes prefix) {
        return RowCache.this.readTail(shape, prefix, source);
      }

      @Override
      public StoreIterator openIterator(Span range, Direction direction) {
        return RowCache.this.openIterator(range, direction, source);
      }
    };
  }

  /** Updates the cache after {@code batch} was written to the store. */
  public void recordWrite(WriteBatch batch) {
    // Orders the store's write before the reads of the masks.
    VarHandle.fullFence();
    changeTable(() -> applyBatch(batch));
  }

  /** Updates a remote cache after its store has written {@code valuesByKey} in whole batches. */
  public void recordWrites(Map<Bytes, Bytes> valuesByKey) {
    changeTable(() -> applyWrites(valuesByKey, /* mayAdd= */ true));
  }

  /** Adds {@code entry}, which must match the store as of the last recorded write of its keys. */
  public void putEntry(CacheEntry entry) {
    Bytes key = entry.key();
    TailShape shape = entry.tailShape();
    if (shape != null) {
      changeTable(
          () -> {
            TailCache cache = tails.findCache(shape);
            if (cache != null) {
              cache.putTail(key, new Tail(entry.value()));
            }
          });
      return;
    }
    if (entry.kind() != POINT_KIND) {
      registerPrefix(getDirection(entry.kind()), key);
    }
    changeTable(
        () -> {
          addEntry(createKey(entry.kind(), key, key.length()), entry.value().unwrap());
          // Otherwise each row that is inserted under a cached index scan would cost a miss.
          cachesWrites[getKeySpaceIndex(key)] |= entry.kind() == POINT_KIND;
        });
  }

  /** Drops {@code ranges} after they were changed in the store by anything but a batch. */
  public void clearRanges(List<Span> ranges) {
    changeTable(() -> ranges.forEach(this::clearRange));
  }

  private void clearRange(Span range) {
    if (range.overlaps(CACHED_SECTION)) {
      table.clearRange(range);
      spans.removeOverlappingSpans(range);
      tails.clearRange(range);
    }
  }

  @Override
  public void close() {
    changeTable(table::close);
  }

  private void changeTable(Runnable change) {
    spans.runLocked(change);
  }

  private byte @Nullable [] findEntry(CacheKey key, long version) {
    byte[] value = table.get(key, version);
    if (value != null && table.isOld(key)) {
      fillEntry(key, value, version);
    }
    return value;
  }

  private void fillEntry(CacheKey key, byte[] value, long versionBeforeRead) {
    if (lock.tryLock()) {
      try {
        if (table.getVersion(key) == versionBeforeRead) {
          addEntry(key, value);
        }
      } finally {
        lock.unlock();
      }
    }
  }

  private void addEntry(CacheKey key, byte[] value) {
    table.put(key, value);
    int kind = key.kind() - kindOffset;
    if (kind == POINT_KIND) {
      hasPointResults[getKeySpaceIndex(key.bytes())] = true;
      return;
    }
    int index = getMaskIndex(getDirection(kind), key.bytes());
    if (scanLimits[index] > 0 || !ScanUpdater.isComplete(value)) {
      scanLimits[index] = Math.max(scanLimits[index], ScanUpdater.countEntries(value));
    }
  }

  private void applyBatch(WriteBatch batch) {
    batch.getDeletedRanges().forEach(this::clearRange);
    boolean mayAdd = batch.getSizeBytes() <= Store.LARGE_BATCH_BYTES;
    if (!mayAdd) {
      // Spares a load one miss of the processor's cache per key.
      table.touchAll();
    }
    applyWrites(batch.getPointWrites(), mayAdd);
  }

  private void applyWrites(Map<Bytes, ? extends @Nullable Bytes> valuesByKey, boolean mayAdd) {
    valuesByKey.forEach((key, value) -> applyWrite(key, value, mayAdd));
    // Last, since a tail is read through the resident rows, and this discards one that is stale.
    if (!tails.isEmpty()) {
      Predicate<Bytes> isInBatch = valuesByKey::containsKey;
      valuesByKey.forEach(
          (key, value) -> {
            if (isCacheable(key)) {
              tails.applyWrite(key, value, isInBatch);
            }
          });
    }
  }

  /** Returns whether {@code batch} deletes a range of keys that may be cached. */
  public static boolean isClearedBy(WriteBatch batch) {
    for (Span range : batch.getDeletedRanges()) {
      if (range.overlaps(CACHED_SECTION)) {
        return true;
      }
    }
    return false;
  }

  private void applyWrite(Bytes key, @Nullable Bytes value, boolean mayAdd) {
    if (spans.applyToSpan(key, key.length() + (value == null ? 0 : value.length()), (_, _) -> value)
        || !isCacheable(key)) {
      return;
    }
    if (hasPointResults[getKeySpaceIndex(key)]) {
      CacheKey point = createKey(POINT_KIND, key, key.length());
      table.touch(point);
      if ((mayAdd && cachesWrites[getKeySpaceIndex(key)]) || table.contains(point)) {
        table.put(point, value == null ? ABSENT : value.unwrap());
      }
    }
    for (Direction direction : DIRECTIONS) {
      updateScans(direction, key, value);
    }
  }

  private void updateScans(Direction direction, Bytes key, @Nullable Bytes value) {
    long lengths = prefixLengthMasks.get(getMaskIndex(direction, key));
    for (; lengths != 0; lengths &= lengths - 1) {
      int length = Long.numberOfTrailingZeros(lengths);
      if (length > key.length()) {
        return;
      }
      CacheKey scanKey = createKey(getKind(direction), key, length);
      table.touch(scanKey);
      int limit = scanLimits[getMaskIndex(direction, key)];
      scanUpdater.applyWrite(
          table, scanKey, direction, value, limit == 0 ? MAX_SCAN_ENTRY_COUNT : limit);
    }
  }

  private CacheKey createKey(int kind, Bytes bytes, int length) {
    return CacheKey.of(kindOffset + kind, bytes, length);
  }

  static boolean isCacheable(Span range) {
    Bytes prefix = range.start();
    return isCacheable(prefix)
        && prefix.length() < Long.SIZE
        && range.end().equals(prefix.prefixEnd());
  }

  /** Returns whether a cache may hold the store key {@code key}. */
  public static boolean isCacheable(Bytes key) {
    return key.length() > KEY_SPACE_END && key.get(0) == StoreKeys.NEWEST_VERSION_SECTION;
  }

  private static int getMaskIndex(Direction direction, Bytes key) {
    return direction.ordinal() * LENGTH_MASK_COUNT + getKeySpaceIndex(key);
  }

  private static int getKeySpaceIndex(Bytes key) {
    return key.get(KEY_SPACE_END - 1) & 0xFF;
  }

  private static Direction getDirection(int kind) {
    return DIRECTIONS.get(kind - POINT_KIND - 1);
  }

  static int getKind(Direction direction) {
    return POINT_KIND + 1 + direction.ordinal();
  }
}
