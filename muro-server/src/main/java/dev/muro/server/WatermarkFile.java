package dev.muro.server;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.muro.raft.log.SyncWatermark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shared memory of a node's {@link SyncWatermark}. All methods block. */
record WatermarkFile(Path path) {
  private static final Logger LOG = LoggerFactory.getLogger(WatermarkFile.class);
  private static final int SIZE_BYTES = SyncWatermark.SLOT_COUNT * Long.BYTES;

  /** The name has {@code bootId}, so that no image of a disk can bring the file back. */
  WatermarkFile(long hostId, long bootId) {
    this(Path.of("/dev/shm", "muro-%016x-%016x".formatted(hostId, bootId)));
  }

  /**
   * Maps a new file with the content of the previous one. Other users can create files beside it.
   */
  Optional<LongBuffer> mapMemory() {
    try {
      boolean trusted =
          Files.isRegularFile(path, NOFOLLOW_LINKS)
              && Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")))
              && Files.size(path) == SIZE_BYTES;
      byte[] content = trusted ? Files.readAllBytes(path) : new byte[SIZE_BYTES];
      deleteFile();
      try (FileChannel channel = FileChannel.open(path, CREATE_NEW, READ, WRITE)) {
        // Allocates the page, so that a store to it cannot fail on a full file system.
        channel.write(ByteBuffer.wrap(content));
        return Optional.of(
            channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES).asLongBuffer());
      }
    } catch (IOException e) {
      LOG.warn(
          "cannot map {}; after a crash, this node may wait for a voter that is down: {}",
          path,
          e.toString());
      return Optional.empty();
    }
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(path);
  }
}
