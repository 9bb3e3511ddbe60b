package dev.muro.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.muro.raft.HostIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's files in the user's state directory. They outlast a missing volume, a restored data
 * directory and a new configuration. All methods block.
 */
public record HostState(NodeConfig config) {
  private static final Logger LOG = LoggerFactory.getLogger(HostState.class);
  private static final Path NETWORK_INTERFACES = Path.of("/sys/class/net");

  /** Returns this node's file with {@code extension}. Its directory may not exist yet. */
  public Path resolveFile(String extension) {
    String stateHome = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    Path root =
        stateHome.startsWith("/")
            ? Path.of(stateHome)
            : Path.of(System.getProperty("user.home"), ".local", "state");
    return root.resolve("muro", "%016x.%s".formatted(hashText(getDataPath()), extension));
  }

  private String getDataPath() {
    return Path.of(config.dataDirectory()).toAbsolutePath().normalize().toString();
  }

  HostIdentity readIdentity(Executor writer) throws IOException {
    Path file = resolveFile("forced");
    return new HostIdentity(
        computeHostId(),
        Files.exists(file) ? parseId(file) : 0,
        id -> writer.execute(() -> writeId(file, id)));
  }

  /** A damaged file gives an identifier that no earlier token has. */
  private static long parseId(Path file) {
    String text = readOrEmpty(file);
    return text.matches("\\p{XDigit}{16}") ? HexFormat.fromHexDigitsToLong(text) : hashText(text);
  }

  private static void writeId(Path file, long id) {
    try {
      Path directory = Files.createDirectories(file.getParent());
      Files.writeString(file, HexFormat.of().toHexDigits(id), CREATE, WRITE, SYNC);
      DataDirectory.syncDirectory(directory);
    } catch (IOException e) {
      LOG.warn(
          "cannot record the forced recovery in {}; restore no older data here until all nodes have rejoined: {}",
          file,
          e.toString());
    }
  }

  /**
   * The store's lock admits one process per machine and data directory. A cloned machine can keep
   * its identifier and its name, but not its hardware addresses.
   */
  private long computeHostId() throws IOException {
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
    return hashText(getDataPath() + files.stream().map(HostState::readOrEmpty).toList());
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
