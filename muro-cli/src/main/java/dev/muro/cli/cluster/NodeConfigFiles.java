package dev.muro.cli.cluster;

import dev.muro.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Reads and updates the configuration files of a local cluster's nodes. */
final class NodeConfigFiles {
  private NodeConfigFiles() {}

  static List<Integer> readPorts(Path file) throws IOException {
    NodeConfig config = NodeConfig.read(file);
    return List.of(config.sqlPort(), config.httpPort(), config.peerPort());
  }

  static void disableBootstrap(Path file) throws IOException {
    NodeConfig config = NodeConfig.read(file);
    if (config.bootstrap()) {
      JsonFiles.write(file, config.withoutBootstrap());
    }
  }
}
