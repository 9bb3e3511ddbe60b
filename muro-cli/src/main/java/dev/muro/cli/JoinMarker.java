package dev.muro.cli;

import dev.muro.cli.cluster.JvmOptions;
import dev.muro.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file beside a node's configuration which records that the node has been part of a running
 * cluster. Unlike the data, it is there while a volume is not mounted, and unlike the key {@code
 * bootstrap}, it outlasts a new copy of the configuration.
 */
record JoinMarker(Path configFile) {
  private static final Logger LOG = LoggerFactory.getLogger(JoinMarker.class);
  private static final boolean USES_HOST_MARKER =
      !Boolean.getBoolean(JvmOptions.SINGLE_HOST_PROPERTY);

  /** Returns whether the marker exists, and warns if it overrides {@code config}. */
  boolean checkPresence(NodeConfig config) throws IOException {
    List<Path> files = new ArrayList<>();
    if (Files.exists(getFile())) {
      files.add(getFile());
    }
    HostJoinMarker hostMarker = new HostJoinMarker(config);
    if (USES_HOST_MARKER && hostMarker.isPresent()) {
      files.add(hostMarker.file());
    }
    if (!files.isEmpty() && config.bootstrap()) {
      LOG.warn(
          "bootstrap is ignored, since {} has been part of a cluster; to create a new, empty one, delete {} and those files of every other node",
          config.name(),
          files);
    }
    return !files.isEmpty();
  }

  void createFile(NodeConfig config) {
    if (USES_HOST_MARKER) {
      new HostJoinMarker(config).createFile();
    }
    try {
      if (!Files.exists(getFile())) {
        Files.createFile(getFile());
      }
    } catch (IOException e) {
      LOG.warn(
          "cannot create {}, so bootstrap must be false from now on: {}", getFile(), e.toString());
    }
  }

  private Path getFile() {
    return configFile.resolveSibling(configFile.getFileName() + ".joined");
  }
}
