package dev.muro.table.hint;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Disk;
import dev.muro.common.DiskFile;
import dev.muro.common.WorkClass;
import dev.muro.txn.api.KeyValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each segment in a file, followed by its later changes, as checksummed records. Failures
 * are only logged, since a lost hint costs one miss. All methods block.
 */
final class HintFiles {
  private static final Logger LOG = LoggerFactory.getLogger(HintFiles.class);

  /** Change the version in it together with the encoding. */
  private static final String NAME_PREFIX = "hints-v1-";

  private static final Codec<Content> CODEC = Codec.of(Content.class);

  /** One record. Only the first of a file has a {@code segment}. */
  record Content(HintSegment.@Nullable Encoded segment, List<KeyValue> changes) {}

  @FunctionalInterface
  private interface FileOperation {
    void run() throws IOException;
  }

  private final HintServices services;
  private final Disk disk;
  private final IntPredicate mayStore;
  private final AtomicLong nextNumber = new AtomicLong();

  /** {@code mayStore} gets the key space of an index. The hints of the others stay in memory. */
  HintFiles(HintServices services, Disk disk, IntPredicate mayStore) {
    this.mayStore = mayStore;
    this.services = services;
    this.disk = disk;
  }

  /** Passes each stored segment with its changes to {@code sink}, oldest first. Call it first. */
  void restoreSegments(BiConsumer<StoredSegment, List<KeyValue>> sink) {
    List<String> names = new ArrayList<>();
    runOperation(
        () ->
            disk.list().stream()
                .filter(name -> name.matches(NAME_PREFIX + "[0-9]{16}"))
                .forEach(names::add));
    for (String name : names) {
      long number = Long.parseLong(name.substring(NAME_PREFIX.length()));
      nextNumber.set(number + 1);
      List<Content> records = new ArrayList<>();
      runOperation(() -> readRecords(name, records));
      HintSegment.Encoded segment = records.isEmpty() ? null : records.getFirst().segment();
      if (segment == null) {
        runOperation(() -> disk.delete(name));
      } else {
        sink.accept(
            new StoredSegment(segment.decode(), number),
            records.stream().flatMap(content -> content.changes().stream()).toList());
      }
    }
  }

  /** Adds the intact records of the file to {@code records}, and truncates it after them. */
  private void readRecords(String name, List<Content> records) throws IOException {
    try (DiskFile file = disk.open(name)) {
      ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.read(0, buffer);
      int offset = 0;
      while (offset + 2 * Integer.BYTES <= buffer.capacity()) {
        int start = offset + 2 * Integer.BYTES;
        int length = buffer.getInt(offset);
        if (length <= 0 || length > buffer.capacity() - start) {
          break;
        }
        Bytes body = Bytes.wrap(Arrays.copyOfRange(buffer.array(), start, start + length));
        if (computeChecksum(body) != buffer.getInt(offset + Integer.BYTES)) {
          break;
        }
        records.add(CODEC.decode(body));
        offset = start + length;
      }
      if (offset < buffer.capacity()) {
        file.truncate(offset);
      }
    }
  }

  StoredSegment storeSegment(HintSegment segment) {
    StoredSegment stored = new StoredSegment(segment, nextNumber.getAndIncrement());
    appendRecord(stored, new Content(segment.encode(), List.of()));
    return stored;
  }

  void appendChanges(StoredSegment stored, List<KeyValue> changes) {
    appendRecord(stored, new Content(null, changes));
  }

  private void appendRecord(StoredSegment stored, Content content) {
    if (!mayStore.test(StorageKeys.getKeySpaceId(stored.getSegment().span().start()))) {
      return;
    }
    Bytes body = CODEC.encode(content);
    ByteBuffer record = ByteBuffer.allocate(2 * Integer.BYTES + body.length());
    record.putInt(body.length()).putInt(computeChecksum(body)).put(body.unwrap()).flip();
    runOperation(
        () -> {
          if (disk.hasSpareSpace()) {
            try (DiskFile file = disk.open(formatName(stored))) {
              file.write(file.size(), record);
              file.sync();
            }
          }
        });
  }

  void deleteSegment(StoredSegment stored) {
    runOperation(() -> disk.delete(formatName(stored)));
  }

  private void runOperation(FileOperation operation) {
    var _ =
        services.runOffloaded(
            WorkClass.REBALANCE,
            () -> {
              try {
                operation.run();
                return true;
              } catch (IOException e) {
                LOG.info("an operation on the hint files failed: {}", e.toString());
                return false;
              }
            });
  }

  private static String formatName(StoredSegment stored) {
    return String.format(Locale.ROOT, "%s%016d", NAME_PREFIX, stored.getFileNumber());
  }

  private static int computeChecksum(Bytes body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body.unwrap());
    return (int) checksum.getValue();
  }
}
