package dev.muro.schema.store;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Disk;
import dev.muro.common.DiskFile;
import dev.muro.common.Span;
import dev.muro.schema.lease.CatalogConfirmation;
import dev.muro.schema.lease.TableTimestamps;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest catalog that this node has seen, kept on disk so that planning needs no other site,
 * even after a restart. Using an old one is safe: the groups that a schema change affects reject
 * its version, and a statement checks the views whose tables it does not read. Thread-safe.
 */
public final class CatalogCache {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogCache.class);
  private static final String FILE_NAME = "catalog";
  private static final String TEMPORARY_FILE_NAME = "catalog.new";
  private static final String CONFIRMATION_FILE_NAME = "confirmation";
  private static final String TIMESTAMPS_FILE_NAME = "timestamps";
  private static final String FENCING_FILE_NAME = "fencing";
  private static final Duration CONFIRMATION_WRITE_INTERVAL = Duration.ofSeconds(4);

  private final Disk disk;
  private final Executor writer;
  private final IntConsumer pacer;

  /** Whether {@link #writer} has a task, which ends once it has written {@link #pendingFiles}. */
  private boolean writing;

  private final SequencedMap<String, Supplier<Bytes>> pendingFiles = new LinkedHashMap<>();
  private volatile @Nullable CatalogConfirmation confirmation;
  private @Nullable CatalogConfirmation storedConfirmation;

  private volatile boolean includesUnfencedRevocations;
  private volatile StoredCatalog current = StoredCatalog.EMPTY;
  private volatile TableTimestamps tableTimestamps = TableTimestamps.NONE;

  /** Creates a cache whose callers write its file themselves. */
  public CatalogCache(Disk disk) throws IOException {
    this(disk, Runnable::run, _ -> {});
  }

  /**
   * Loads the cache from {@code disk}, which it owns. Only {@code writer} waits for that disk.
   *
   * @param pacer gets the size of each written file, and may block the next write, which then skips
   *     the versions in between
   */
  public CatalogCache(Disk disk, Executor writer, IntConsumer pacer) throws IOException {
    this.pacer = pacer;
    this.disk = disk;
    this.writer = writer;
    Bytes catalog = readFile(FILE_NAME);
    if (catalog != null) {
      current = StoredCatalog.decode(catalog);
      tableTimestamps = TableTimestamps.NONE.advanceTo(Catalog.EMPTY, current);
      Bytes timestamps = readFile(TIMESTAMPS_FILE_NAME);
      if (timestamps != null) {
        tableTimestamps = tableTimestamps.restoreFrom(timestamps, current);
      }
    }
    Bytes encoded = readFile(CONFIRMATION_FILE_NAME);
    CatalogConfirmation stored = encoded == null ? null : CatalogConfirmation.CODEC.decode(encoded);
    if (stored != null && stored.version() <= current.catalog().version()) {
      confirmation = stored;
    }
    Bytes fencingStart = readFile(FENCING_FILE_NAME);
    includesUnfencedRevocations =
        fencingStart != null
            && new BytesReader(fencingStart).readLong() <= current.catalog().version();
  }

  /** Durably replaces the cache on {@code disk}, which no instance may have open. */
  static void replaceCatalog(Disk disk, Bytes encodedCatalog) throws IOException {
    disk.delete(CONFIRMATION_FILE_NAME);
    disk.delete(FENCING_FILE_NAME);
    disk.delete(TIMESTAMPS_FILE_NAME);
    writeFile(disk, FILE_NAME, encodedCatalog.unwrap());
  }

  private @Nullable Bytes readFile(String name) throws IOException {
    if (!disk.list().contains(name)) {
      return null;
    }
    try (DiskFile file = disk.open(name)) {
      byte[] content = new byte[Math.toIntExact(file.size())];
      file.read(0, ByteBuffer.wrap(content));
      int length = content.length - Integer.BYTES;
      if (length > 0
          && ByteBuffer.wrap(content).getInt(length) == computeChecksum(content, length)) {
        return Bytes.wrap(content).slice(0, length);
      }
    }
    LOG.warn("the {} cache fails its checksum; it is read again from the system group", name);
    return null;
  }

  public @Nullable CatalogConfirmation getConfirmation() {
    return confirmation;
  }

  public synchronized void recordConfirmation(CatalogConfirmation latest) {
    CatalogConfirmation previous = confirmation;
    if (previous != null
        && previous.bootId() == latest.bootId()
        && previous.uptimeNanos() > latest.uptimeNanos()) {
      return;
    }
    confirmation = latest;
    CatalogConfirmation stored = storedConfirmation;
    if (stored == null
        || stored.version() < latest.version()
        || latest.uptimeNanos() - stored.uptimeNanos() >= CONFIRMATION_WRITE_INTERVAL.toNanos()) {
      saveConfirmation();
    }
  }

  public synchronized void saveConfirmation() {
    CatalogConfirmation latest = confirmation;
    if (latest != null && !latest.equals(storedConfirmation)) {
      storedConfirmation = latest;
      // It must follow the catalog that it confirms, or a restart would discard it.
      pendingFiles.remove(CONFIRMATION_FILE_NAME);
      scheduleWrite(CONFIRMATION_FILE_NAME, () -> CatalogConfirmation.CODEC.encode(latest));
    }
  }

  /**
   * Returns whether the cache has all revocations of releases before protocol version 9, which left
   * no fence in the groups.
   */
  public boolean includesUnfencedRevocations() {
    return includesUnfencedRevocations;
  }

  /** Records that the cache was current at a time when protocol version 9 was active. */
  public synchronized void recordFencingStart() {
    if (!includesUnfencedRevocations) {
      includesUnfencedRevocations = true;
      Bytes version = new BytesWriter().writeLong(current.catalog().version()).toBytes();
      scheduleWrite(FENCING_FILE_NAME, () -> version);
    }
  }

  public StoredCatalog getCurrent() {
    return current;
  }

  public Catalog getCatalog() {
    return current.catalog();
  }

  /** Returns whether {@code schema} describes the tables of {@code spans} at {@code timestamp}. */
  public boolean describesSnapshot(StoredCatalog schema, List<Span> spans, long timestamp) {
    return timestamp >= schema.minimumTimestamp()
        || schema.catalog().tables().values().stream()
            .filter(
                table ->
                    table.listSpans().stream()
                        .anyMatch(span -> spans.stream().anyMatch(span::overlaps)))
            .allMatch(table -> timestamp >= tableTimestamps.findTimestamp(schema, table));
  }

  /** Returns a timestamp since which no view has changed. */
  public long getViewTimestamp() {
    return tableTimestamps.viewTimestamp();
  }

  /** Returns whether a routine whose name {@code isUsed} has changed after {@code timestamp}. */
  public boolean hasChangedRoutine(Predicate<String> isUsed, long timestamp) {
    return tableTimestamps.routineTimestamps().entrySet().stream()
        .anyMatch(entry -> entry.getValue() > timestamp && isUsed.test(entry.getKey()));
  }

  /** Adopts the committed {@code candidate} if it is newer. */
  synchronized void offerCatalog(StoredCatalog candidate) {
    if (candidate.catalog().version() <= current.catalog().version()) {
      return;
    }
    StoredCatalog next = candidate.shareTablesWith(current.catalog());
    tableTimestamps = tableTimestamps.advanceTo(current.catalog(), next);
    current = next;

    scheduleWrite(FILE_NAME, next::encode);
  }

  private synchronized void scheduleWrite(String name, Supplier<Bytes> content) {
    pendingFiles.put(name, content);
    if (!writing) {
      writing = true;
      writer.execute(this::writePendingFiles);
    }
  }

  private void writePendingFiles() {
    for (var file = pollPendingFile(); file != null; file = pollPendingFile()) {
      try {
        byte[] content = file.getValue().get().unwrap();
        if (file.getKey().equals(FILE_NAME)) {
          // A restart can use timestamps that are newer than its catalog, but no older ones.
          writeFile(disk, TIMESTAMPS_FILE_NAME, encodeTimestamps().unwrap());
        }
        writeFile(disk, file.getKey(), content);
        pacer.accept(content.length);
      } catch (IOException e) {
        // The caller may have committed the change, and an old cache is safe.
        LOG.warn("cannot store the catalog cache", e);
      }
    }
  }

  private synchronized Bytes encodeTimestamps() {
    return tableTimestamps.encode(current.catalog().version());
  }

  private synchronized Map.@Nullable Entry<String, Supplier<Bytes>> pollPendingFile() {
    writing = !pendingFiles.isEmpty();
    return pendingFiles.pollFirstEntry();
  }

  private static void writeFile(Disk disk, String name, byte[] encoded) throws IOException {
    try (DiskFile file = disk.open(TEMPORARY_FILE_NAME)) {
      file.truncate(0);

      file.write(
          0,
          ByteBuffer.allocate(encoded.length + Integer.BYTES)
              .put(encoded)
              .putInt(computeChecksum(encoded, encoded.length))
              .flip());
      file.sync();
    }
    disk.rename(TEMPORARY_FILE_NAME, name);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
