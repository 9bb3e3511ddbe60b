package dev.muro.cli;

import dev.muro.server.HostState;
import dev.muro.server.NodeConfig;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Like {@link JoinMarker}, but it also outlasts the replacement of the host's whole directory.
 *
 * <p>Within one file system it is a hard link to an empty file in the data directory. It is void
 * once it is the only link, since the data has then been deleted, and is not just elsewhere.
 */
record HostJoinMarker(Path file, Path dataDirectory) {
  private static final Logger LOG = LoggerFactory.getLogger(HostJoinMarker.class);

  HostJoinMarker(NodeConfig config) {
    this(new HostState(config).resolveFile("joined"), Path.of(config.dataDirectory()));
  }

  /** Returns whether the data of a cluster that has run in the data directory may still exist. */
  boolean isPresent() throws IOException {
    return Files.exists(file)
        && (Files.size(file) > 0 || (int) Files.getAttribute(file, "unix:nlink") > 1);
  }

  void createFile() {
    try {
      Path target = Files.write(dataDirectory.resolve("joined"), new byte[0]);
      Files.createDirectories(file.getParent());
      Files.deleteIfExists(file);
      try {
        Files.createLink(file, target);
      } catch (FileSystemException _) {
        Files.writeString(file, dataDirectory + "\n");
      }
    } catch (IOException e) {
      LOG.warn("cannot create {}: {}", file, e.toString());
    }
  }
}
