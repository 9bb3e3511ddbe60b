package dev.muro.cli.cluster;

import dev.muro.bench.outage.FaultInjector;
import dev.muro.bench.outage.FaultKind;
import dev.muro.cli.cluster.ClusterDescription.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Supplies the benchmark's outage to the local cluster in {@code directory}. */
public record LocalOutageInjector(Path directory) implements FaultInjector {
  @Override
  public void beginFault(FaultKind kind, String target) throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(ClusterDirectory.of(directory));
    List<Node> nodes = cluster.getDescription().resolveTarget(target);
    switch (kind) {
      case PAUSE -> cluster.setPaused(nodes, true);
      case PARTITION -> cluster.partitionSites(List.of(target));
      case KILL -> cluster.killNodes(nodes);
    }
  }

  @Override
  public void endFault(FaultKind kind, String target) throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(ClusterDirectory.of(directory));
    List<Node> nodes = cluster.getDescription().resolveTarget(target);
    switch (kind) {
      case PAUSE -> cluster.setPaused(nodes, false);
      case PARTITION -> cluster.healPartitions();
      case KILL -> cluster.restartNodes(nodes);
    }
  }
}
