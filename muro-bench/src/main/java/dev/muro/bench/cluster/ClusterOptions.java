package dev.muro.bench.cluster;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options {@code --dir} and {@code --cluster}, of which a command takes exactly one. */
public final class ClusterOptions {
  @Option(names = "--dir", paramLabel = "D", description = "Directory of a local cluster.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "A cluster.json, instead of --dir.")
  private @Nullable Path clusterPath;

  /** Returns the directory of a local cluster, or null with {@code --cluster}. */
  public @Nullable Path getDirectory() {
    return clusterDirectory;
  }

  public Path resolveClusterPath() {
    if (clusterDirectory != null && clusterPath == null) {
      return clusterDirectory.resolve(ClusterFile.FILE_NAME);
    }
    if (clusterPath != null && clusterDirectory == null) {
      return clusterPath;
    }
    throw new IllegalArgumentException("pass exactly one of --dir and --cluster");
  }
}
