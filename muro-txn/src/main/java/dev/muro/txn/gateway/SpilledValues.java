package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Disk;
import dev.muro.common.DiskFile;
import dev.muro.storage.FileManifest;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The long values of one transaction's spill, in a file without a name. The store would flush and
 * compact them, whereas this file often ends before it reaches the disk. All methods block.
 */
final class SpilledValues {
  /** The prefix of the name that a file has between its creation and its unlinking. */
  static final String NAME_PREFIX = "spilled-values-";

  private static final int MAX_PENDING_BYTES = 64 << 10;

  private final DiskFile file;
  private final BytesWriter pendingValues = new BytesWriter();
  private long writtenBytes;

  SpilledValues(Disk disk, long id) throws IOException {
    file = disk.open(NAME_PREFIX + id);
    try {
      disk.delete(NAME_PREFIX + id);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Returns the reference with which {@link #readValue} finds {@code value} after a flush. */
  Bytes appendValue(Bytes value) throws IOException {
    if (pendingValues.size() >= MAX_PENDING_BYTES) {
      flush();
    }
    long offset = writtenBytes + pendingValues.size();
    pendingValues.writeRaw(value);
    return new BytesWriter()
        .writeLong(offset)
        .writeInt(value.length())
        .writeInt(FileManifest.Digest.of(value).checksum())
        .toBytes();
  }

  void flush() throws IOException {
    file.write(writtenBytes, ByteBuffer.wrap(pendingValues.getBuffer(), 0, pendingValues.size()));
    writtenBytes += pendingValues.size();
    pendingValues.clear();
  }

  /** Thread-safe. */
  Bytes readValue(Bytes reference) throws IOException {
    BytesReader fields = new BytesReader(reference);
    long offset = fields.readLong();
    byte[] value = new byte[fields.readInt()];
    file.read(offset, ByteBuffer.wrap(value));
    if (FileManifest.Digest.of(Bytes.wrap(value)).checksum() != fields.readInt()) {
      throw new IOException("the value at offset " + offset + " is damaged");
    }
    return Bytes.wrap(value);
  }

  void close() throws IOException {
    file.close();
  }
}
