package dev.muro.cli;

import static java.util.Objects.requireNonNull;

import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.JsonFiles;
import dev.muro.cli.cluster.LocalMembers;
import dev.muro.common.Membership;
import dev.muro.net.operator.OperatorSession;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The exclusive options {@code --dir} and {@code --cluster} of a command that runs on any host. */
final class ClusterOption {
  @Option(names = "--dir", required = true, paramLabel = "D", description = "Cluster directory.")
  @Nullable Path directory;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      description = "The cluster.json of a cluster on other machines.")
  @Nullable Path clusterFile;

  ClusterDescription readDescription() throws IOException {
    return clusterFile == null
        ? ClusterDirectory.of(requireNonNull(directory)).readDescription()
        : JsonFiles.read(clusterFile, ClusterDescription.class);
  }

  /** Stops the local processes of removed members, and drops them from cluster.json. */
  void forgetRemovedNodes(Membership membership) throws IOException, InterruptedException {
    if (directory != null) {
      new LocalMembers(ClusterDirectory.of(directory)).forgetRemovedNodes(membership);
    }
  }

  OperatorSession openSession() throws IOException {
    return readDescription().openSession();
  }
}
