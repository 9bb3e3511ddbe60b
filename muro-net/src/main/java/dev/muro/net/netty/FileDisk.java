package dev.muro.net.netty;

import dev.muro.common.CorruptDataException;
import dev.muro.common.Disk;
import dev.muro.common.DiskFile;
import dev.muro.common.DiskSpace;
import dev.muro.common.Errno;
import dev.muro.common.FileChecks;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A {@link Disk} in a directory of the file system. */
public final class FileDisk implements Disk {
  /**
   * The JDK copies a heap buffer through a direct one of the same size, and caches that per thread.
   */
  private static final int MAX_BYTES_PER_CALL = 1 << 20;

  private final Path directory;
  private final FileStore fileSystem;

  /** Creates {@code directory} durably if it is absent. */
  public FileDisk(Path directory) throws IOException {
    this.directory = directory.toAbsolutePath();
    createDirectory(this.directory);
    // The previous process may have ended between a rename and its sync.
    syncDirectory(this.directory);
    fileSystem = Files.getFileStore(this.directory);
  }

  private static void createDirectory(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      createDirectory(parent);
      Files.createDirectories(path);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  @Override
  public DiskFile open(String name) throws IOException {
    Path path = directory.resolve(name);
    if (!FileChecks.exists(path)) {
      Files.createFile(path);
      syncDirectory(directory);
    }
    return new ChannelFile(
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE),
        new SyncDelay(directory));
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      List<String> names = new ArrayList<>();
      for (Path path : paths.sorted().toList()) {
        if (FileChecks.isRegularFile(path)) {
          names.add(String.valueOf(path.getFileName()));
        }
      }
      return names;
    }
  }

  @Override
  public void delete(String name) throws IOException {
    if (Files.deleteIfExists(directory.resolve(name))) {
      syncDirectory(directory);
    }
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    Files.move(
        directory.resolve(sourceName),
        directory.resolve(targetName),
        StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(directory);
  }

  @Override
  public DiskSpace measureSpace() throws IOException {
    return DiskSpace.classify(fileSystem.getUsableSpace(), fileSystem.getTotalSpace());
  }

  @Override
  public long measureSpareBytes() throws IOException {
    return DiskSpace.computeSpareBytes(fileSystem.getUsableSpace(), fileSystem.getTotalSpace());
  }

  private record ChannelFile(FileChannel channel, SyncDelay syncDelay) implements DiskFile {
    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      for (long offset = position; target.hasRemaining(); ) {
        int byteCount = readSlice(sliceNextCall(target), offset);
        if (byteCount < 0) {
          throw new EOFException(
              target.remaining() + " bytes at " + offset + " exceed the size " + size());
        }
        target.position(target.position() + byteCount);
        offset += byteCount;
      }
    }

    private int readSlice(ByteBuffer slice, long offset) throws IOException {
      try {
        return channel.read(slice, offset);
      } catch (IOException e) {
        throw Errno.isDiskDamage(e)
            ? new CorruptDataException("the read at offset " + offset + " failed", e)
            : e;
      }
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      for (long offset = position; source.hasRemaining(); ) {
        int byteCount = channel.write(sliceNextCall(source), offset);
        source.position(source.position() + byteCount);
        offset += byteCount;
      }
    }

    private static ByteBuffer sliceNextCall(ByteBuffer buffer) {
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_BYTES_PER_CALL));
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      syncDelay.applyDelay();
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
