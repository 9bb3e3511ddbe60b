package dev.muro.server;

import dev.muro.common.CLibrary;
import dev.muro.common.DiskSpace;
import dev.muro.common.FileChecks;
import dev.muro.net.netty.FileDisk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of a node's files, and the quarantine of corrupt ones. All methods block. */
public record DataDirectory(Path root) {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  private static final Duration SPACE_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final String CORRUPTION_MARKER = "corrupt";
  private static final String DAMAGE_MARKER = "damaged";
  private static final String CLUSTER_FILE_PREFIX = "cluster-";
  private static final String REMOVAL_MARKER = "removed";

  Path getStoreDirectory() {
    return root.resolve("store");
  }

  public Path getLogDirectory() {
    return root.resolve("log");
  }

  public Path getCatalogDirectory() {
    return root.resolve("catalog");
  }

  Path getColumnDirectory() {
    return root.resolve("columns");
  }

  Path getHintDirectory() {
    return root.resolve("hints");
  }

  /** Returns the directory that exists only while the node warms up its code. */
  public Path getWarmUpDirectory() {
    return root.resolve("warm-up");
  }

  Path getSpillDirectory() {
    return root.resolve("spill");
  }

  Path getAuditDirectory() {
    return root.resolve("audit");
  }

  Path getQuarantineDirectory() {
    return root.resolve("quarantine");
  }

  /**
   * Returns whether another process has the store open. Not for the node's own process, which would
   * lose its lock.
   */
  public boolean isInUse() throws IOException {
    try (FileChannel lockFile =
        FileChannel.open(getStoreDirectory().resolve("tables/LOCK"), StandardOpenOption.READ)) {
      return lockFile.tryLock(0, Long.MAX_VALUE, /* shared= */ true) == null;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Denies other users the existing data, and every file that this process creates from now on. */
  void restrictToOwner() throws IOException {
    setOwnerOnlyUmask();
    for (Path directory :
        List.of(
            getStoreDirectory(),
            getLogDirectory(),
            getCatalogDirectory(),
            getColumnDirectory(),
            getHintDirectory(),
            getSpillDirectory(),
            getQuarantineDirectory())) {
      if (Files.exists(directory)) {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
      }
    }
  }

  /** RocksDB's Java interface has no option for the mode of its files. */
  private static void setOwnerOnlyUmask() {
    CLibrary.callFunction("umask", 0077);
  }

  /** Returns once the disk has the space to open the store and the log. */
  void waitForSpace() throws IOException {
    FileDisk disk = new FileDisk(root);
    for (int pollCount = 0; disk.measureSpace() == DiskSpace.EXHAUSTED; pollCount++) {
      if (pollCount == 0) {
        LOG.warn("the disk of {} is full; the node starts when it has space", root);
      }
      try {
        Thread.sleep(SPACE_POLL_INTERVAL);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while the disk of " + root + " was full");
      }
    }
  }

  /** Records the cluster in a file's name, where corruption of the store does not hide it. */
  void recordClusterId(long clusterId) throws IOException {
    Long previous = findClusterId();
    Path file = root.resolve(CLUSTER_FILE_PREFIX + HexFormat.of().toHexDigits(clusterId));
    if (previous == null) {
      Files.createFile(file);
    } else {
      Files.move(root.resolve(CLUSTER_FILE_PREFIX + HexFormat.of().toHexDigits(previous)), file);
    }
    syncDirectory(root);
  }

  /** Returns the cluster in which the node last ran, or null if this release has not run here. */
  @Nullable Long findClusterId() {
    try (Stream<Path> paths = Files.list(root)) {
      return paths
          .map(path -> String.valueOf(path.getFileName()))
          .filter(name -> name.matches(CLUSTER_FILE_PREFIX + "[0-9a-f]{16}"))
          .map(name -> HexFormat.fromHexDigitsToLong(name.substring(CLUSTER_FILE_PREFIX.length())))
          .findFirst()
          .orElse(null);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + root, e);
    }
  }

  /** Tells the next start that damage has ended this process. */
  void markDamaged(String reason) throws IOException {
    Files.writeString(root.resolve(DAMAGE_MARKER), reason);
  }

  /** Returns and deletes the reason of {@link #markDamaged}, or returns null. */
  @Nullable String takeDamageMarker() throws IOException {
    Path marker = root.resolve(DAMAGE_MARKER);
    if (!FileChecks.exists(marker)) {
      return null;
    }
    String reason = Files.readString(marker, StandardCharsets.ISO_8859_1);
    Files.delete(marker);
    return reason;
  }

  boolean isMarkedCorrupt() throws IOException {
    return FileChecks.exists(root.resolve(CORRUPTION_MARKER));
  }

  /** Makes the next start quarantine the data, which must be redundant. */
  void markCorrupt(String reason) throws IOException {
    Files.writeString(root.resolve(CORRUPTION_MARKER), reason + "\n");
    syncDirectory(root);
  }

  /**
   * Moves data that is marked corrupt aside, so that the node starts as after a wipe. Nothing is
   * deleted, since another copy may be corrupt too. The marker moves last, so a crash only delays
   * the rest.
   */
  void quarantineIfCorrupt() throws IOException {
    if (!isMarkedCorrupt()) {
      return;
    }
    Path marker = root.resolve(CORRUPTION_MARKER);
    Path target = Files.createDirectories(findUnusedQuarantine());
    syncDirectory(getQuarantineDirectory());
    for (Path source :
        List.of(getStoreDirectory(), getLogDirectory(), getCatalogDirectory(), marker)) {
      if (FileChecks.exists(source)) {
        Files.move(source, target.resolve(source.getFileName()));
        syncDirectory(target);
        syncDirectory(root);
      }
    }
    LOG.warn("moved the data to {}; the node copies its replicas from its peers", target);
  }

  private Path findUnusedQuarantine() {
    return IntStream.iterate(1, number -> number + 1)
        .mapToObj(number -> getQuarantineDirectory().resolve(Integer.toString(number)))
        .filter(candidate -> !Files.exists(candidate.resolve(CORRUPTION_MARKER)))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the file whose inode and birth time tell this directory from a copy of it. */
  public Path getAnchorFile() {
    return root.resolve("anchor");
  }

  /** Returns whether the node has learned that it was removed from its cluster. */
  public boolean isRemoved() throws IOException {
    return FileChecks.exists(root.resolve(REMOVAL_MARKER));
  }

  /** Makes every later start fail. */
  void markRemoved() throws IOException {
    Files.writeString(root.resolve(REMOVAL_MARKER), "");
    syncDirectory(root);
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
