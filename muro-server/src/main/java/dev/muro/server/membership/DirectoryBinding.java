package dev.muro.server.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.muro.common.NodeAddress;
import dev.muro.server.DataDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;

/**
 * What a copy of a data directory does not share with it: the node's address, and the inode and
 * birth time of the anchor file. A rename and a block-level snapshot keep the last two.
 */
public record DirectoryBinding(NodeAddress address, long inode, long birthNanos) {

  /** Returns the present binding, or null if {@code anchorFile} is missing. */
  static @Nullable DirectoryBinding read(NodeAddress address, Path anchorFile) throws IOException {
    try {
      return new DirectoryBinding(
          address,
          (long) Files.getAttribute(anchorFile, "unix:ino"),
          ((FileTime) Files.getAttribute(anchorFile, "creationTime")).to(NANOSECONDS));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** Durably creates {@code anchorFile} if it is missing, and returns the present binding. */
  static DirectoryBinding create(NodeAddress address, Path anchorFile) throws IOException {
    try (FileChannel anchor =
        FileChannel.open(anchorFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      anchor.force(true);
    }
    DataDirectory.syncDirectory(requireNonNull(anchorFile.toAbsolutePath().getParent()));
    return requireNonNull(read(address, anchorFile));
  }
}
