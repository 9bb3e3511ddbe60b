package dev.muro.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Identifies the machine and the data directory of a node. All methods block. */
record HostFingerprint(NodeConfig config) {
  private static final Path NETWORK_INTERFACES = Path.of("/sys/class/net");

  private String getDataPath() {
    return Path.of(config.dataDirectory()).toAbsolutePath().normalize().toString();
  }

  /**
   * The store's lock admits one process per machine and data directory. A cloned machine can keep
   * its identifier and its name, but not its hardware addresses.
   */
  long computeHostId() throws IOException {
    List<Path> files =
        new ArrayList<>(List.of(Path.of("/etc/machine-id"), Path.of("/proc/sys/kernel/hostname")));
    if (Files.isReadable(NETWORK_INTERFACES)) {
      try (Stream<Path> interfaces = Files.list(NETWORK_INTERFACES)) {
        interfaces
            .filter(path -> Files.exists(path.resolve("device")))
            .sorted()
            .forEach(path -> files.add(path.resolve("address")));
      }
    }
    return hashText(getDataPath() + files.stream().map(HostFingerprint::readOrEmpty).toList());
  }

  private static String readOrEmpty(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException _) {
      return "";
    }
  }

  private static long hashText(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits();
  }
}
