package dev.muro.cli.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The files of a local cluster.
 *
 * @param root an absolute path without symbolic links, since processes are recognized by it
 */
public record ClusterDirectory(Path root) {
  /** Returns the directory at {@code path}, which need not exist. */
  public static ClusterDirectory of(Path path) throws IOException {
    return new ClusterDirectory(Path.of(path.toFile().getCanonicalPath()));
  }

  /** Returns whether the directory holds a cluster. */
  public boolean isInitialized() {
    return Files.exists(getDescriptionFile());
  }

  public Path getDescriptionFile() {
    return root.resolve("cluster.json");
  }

  /** Reads cluster.json. */
  public ClusterDescription readDescription() throws IOException {
    if (!isInitialized()) {
      throw new IOException(root + " has no cluster.json; create one with 'muro cluster start'");
    }
    return JsonFiles.read(getDescriptionFile(), ClusterDescription.class);
  }

  ManagedProcess getNodeProcess(String nodeName) {
    return new ManagedProcess(nodeName, root.resolve("nodes").resolve(nodeName), "node");
  }

  ManagedProcess getEmulatorProcess() {
    return new ManagedProcess("link emulator", root.resolve("wan"), "wan");
  }

  /** A cluster with more connections than one process can hold has several emulator processes. */
  ManagedProcess getEmulatorProcess(int index) {
    return index == 0
        ? getEmulatorProcess()
        : new ManagedProcess(
            "link emulator " + index, root.resolve("wan").resolve(Integer.toString(index)), "wan");
  }

  List<ManagedProcess> listEmulatorProcesses() {
    return Stream.iterate(0, index -> index + 1)
        .map(this::getEmulatorProcess)
        .takeWhile(process -> Files.exists(process.getConfigFile()))
        .toList();
  }

  Path getDataDirectory(String nodeName) {
    return getNodeProcess(nodeName).directory().resolve("data");
  }

  Path getCertificateDirectory() {
    return root.resolve("certificates");
  }

  /** Exists from the creation of a local cluster until its first start initializes it. */
  Path getUninitializedFile() {
    return root.resolve("uninitialized");
  }

  Path getLibraryDirectory() {
    return root.resolve("lib");
  }

  /** Fails if a new cluster would overwrite or later delete something that is already here. */
  void requireNoClusterFiles() throws IOException {
    for (String name : List.of("cluster.json", "nodes", "wan", "certificates", "lib")) {
      if (Files.exists(root.resolve(name), LinkOption.NOFOLLOW_LINKS)) {
        throw new IOException(
            "cannot create a cluster in %s: it already contains %s".formatted(root, name));
      }
    }
  }

  /** Blocks until no other command changes this cluster. Closing the channel releases the lock. */
  FileChannel acquireLock() throws IOException {
    FileChannel channel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      channel.lock();
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    return channel;
  }

  /**
   * Copies this process's class path into the cluster. Its processes run from the copy, so a
   * rebuild of the checkout neither breaks them nor restarts one node with other code than the
   * rest.
   */
  void copyClassPath() throws IOException {
    deleteRecursively(getLibraryDirectory());
    copyClassPathTo(Files.createDirectories(getLibraryDirectory()));
  }

  /** Like {@link #copyClassPath}, but keeps the earlier copies, which running processes use. */
  void addClassPath() throws IOException {
    copyClassPathTo(Files.createTempDirectory(getLibraryDirectory(), "build-"));
  }

  private void copyClassPathTo(Path library) throws IOException {
    List<String> copies = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path source = Path.of(entry);
      if (!entry.isEmpty() && Files.exists(source)) {
        Path copy = library.resolve(copies.size() + "-" + source.getFileName());
        copyRecursively(source.toRealPath(), copy);
        copies.add(copy.toString());
      }
    }
    // An argument file keeps the command line short; the operating system truncates long ones.
    String classPath = String.join(File.pathSeparator, copies);
    Files.writeString(
        getClassPathArgumentFile(),
        "-cp \"" + classPath.replace("\\", "\\\\").replace("\"", "\\\"") + "\"\n");
  }

  Path getClassPathArgumentFile() {
    return getLibraryDirectory().resolve("class-path.args");
  }

  static void copyRecursively(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path copy = target.resolve(source.relativize(path));
        if (!Files.isDirectory(copy)) {
          Files.copy(path, copy);
        }
      }
    }
  }

  /** Deletes {@code directory} and its content, without following symbolic links. */
  public static void deleteRecursively(Path directory) throws IOException {
    if (!Files.exists(directory, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /** If this file exists, the nodes get 1 GiB each, however large the machine is. */
  public Path getSmallNodesFile() {
    return root.resolve("small-nodes");
  }
}
