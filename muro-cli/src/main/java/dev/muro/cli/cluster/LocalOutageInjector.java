package dev.muro.cli.cluster;

import dev.muro.bench.outage.FaultInjector;
import dev.muro.bench.outage.FaultKind;
import dev.muro.server.membership.MembershipProtocol;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Supplies the benchmark's outage to the local cluster in {@code directory}. */
public record LocalOutageInjector(Path directory) implements FaultInjector {
  @Override
  public boolean supportsFault(FaultKind kind, String target) {
    try {
      ClusterDirectory clusterDirectory = ClusterDirectory.of(directory);
      ClusterDescription description = clusterDirectory.readDescription();
      return kind == FaultKind.PARTITION
          ? description.listSiteNames().contains(target)
              && new LocalEmulator(clusterDirectory).servesSite(target)
          : description.listLocalNodes().containsAll(description.listTargetNodes(target));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void beginFault(FaultKind kind, String target) throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(ClusterDirectory.of(directory));
    switch (kind) {
      case PAUSE -> cluster.setPaused(cluster.getDescription().resolveTarget(target), true);
      case PARTITION -> cluster.partitionSites(List.of(target));
      case KILL -> cluster.killNodes(cluster.getDescription().resolveTarget(target));
    }
  }

  @Override
  public void restartNodes(Consumer<String> progressListener)
      throws IOException, InterruptedException {
    ClusterDirectory clusterDirectory = ClusterDirectory.of(directory);
    new RollingRestart(clusterDirectory, progressListener)
        .restartNodes(
            MembershipProtocol.fetchMembership(clusterDirectory.readDescription().openSession()));
  }

  @Override
  public void endFault(FaultKind kind, String target) throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(ClusterDirectory.of(directory));
    switch (kind) {
      case PAUSE -> cluster.setPaused(cluster.getDescription().resolveTarget(target), false);
      case PARTITION -> cluster.healPartitions();
      case KILL -> cluster.restartNodes(cluster.getDescription().resolveTarget(target));
    }
  }
}
