package dev.muro.replica.recovery;

import dev.muro.common.BytesWriter;
import dev.muro.common.Disk;
import dev.muro.common.DiskFile;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Saves a copy that a plan discards. The file is a sequence of store keys and values, each preceded
 * by its length as a varint.
 */
final class CopyQuarantine {
  private static final int WRITE_BYTES = 1 << 20;

  private CopyQuarantine() {}

  /** Writes the records of {@code copy} and the rows in its spans to a file on {@code disk}. */
  static void saveCopy(StoreReader store, GroupDescriptor copy, long clusterId, Disk disk)
      throws IOException {
    try (DiskFile file =
        disk.open("recovery-%016x-group-%d".formatted(clusterId, copy.groupId().value()))) {
      file.truncate(0);
      for (Span range : StoredReplica.getStoreRanges(copy)) {
        try (StoreIterator iterator = store.openIterator(range, Direction.FORWARD)) {
          boolean hasEntry = iterator.next();
          while (hasEntry) {
            BytesWriter writer = new BytesWriter();
            for (; hasEntry && writer.size() < WRITE_BYTES; hasEntry = iterator.next()) {
              writer.writeBytes(iterator.getKey()).writeBytes(iterator.getValue());
            }
            file.write(file.size(), ByteBuffer.wrap(writer.toBytes().unwrap()));
          }
        }
      }
      file.sync();
    }
  }
}
