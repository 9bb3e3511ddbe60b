package dev.muro.cli.cluster;

import dev.muro.check.fault.FaultInjector;
import dev.muro.cli.cluster.ClusterDescription.Node;
import dev.muro.net.netty.SyncDelay;
import dev.muro.server.DataDirectory;
import dev.muro.server.membership.MemberDeparture;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Gives {@code muro check} the faults of a local cluster. */
public final class LocalFaultInjector implements FaultInjector, AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

  /** A removal is refused while a member takes the node for reachable. */
  private static final Duration DETECTION_TIME = Duration.ofSeconds(10);

  private final ClusterDirectory directory;
  private final LocalCluster cluster;

  /** Opens the cluster in {@code directory}. */
  public LocalFaultInjector(ClusterDirectory directory) throws IOException {
    this.directory = directory;
    this.cluster = LocalCluster.open(directory);
  }

  @Override
  public void killNodes(List<String> nodes) throws IOException, InterruptedException {
    cluster.killNodes(resolveNodes(nodes));
  }

  @Override
  public void startNodes(List<String> nodes) throws IOException, InterruptedException {
    Map<Node, Process> processes = cluster.relaunchNodes(resolveNodes(nodes));
    // A node without a majority must accept connections too, so no query is awaited.
    Deadline deadline = Deadline.after(START_TIMEOUT);
    for (Map.Entry<Node, Process> entry : processes.entrySet()) {
      deadline.waitUntil(() -> !entry.getValue().isAlive() || isListening(entry.getKey()));
    }
  }

  @Override
  public void setPaused(List<String> nodes, boolean paused)
      throws IOException, InterruptedException {
    cluster.setPaused(resolveNodes(nodes), paused);
  }

  @Override
  public void wipeNodes(List<String> nodes) throws IOException, InterruptedException {
    cluster.wipeNodes(resolveNodes(nodes));
  }

  @Override
  public void saveDisks(List<String> nodes) throws IOException {
    for (String node : nodes) {
      ClusterDirectory.deleteRecursively(getSavedDisk(node));
      ClusterDirectory.copyRecursively(
          cluster.readDataDirectory(node).toRealPath(), getSavedDisk(node));
    }
  }

  @Override
  public void restoreDisks(List<String> nodes) throws IOException, InterruptedException {
    killNodes(nodes);
    for (String node : nodes) {
      // With its own anchor file, the directory is a rolled-back disk and not a copy.
      DataDirectory data = new DataDirectory(cluster.readDataDirectory(node));
      cluster.wipeNodes(resolveNodes(List.of(node)), data.getAnchorFile()::equals);
      if (Files.exists(data.getAnchorFile())) {
        Files.deleteIfExists(new DataDirectory(getSavedDisk(node)).getAnchorFile());
      }
      ClusterDirectory.copyRecursively(getSavedDisk(node), data.root());
    }
  }

  @Override
  public void partitionSites(List<String> sites) throws IOException {
    cluster.partitionSites(sites);
  }

  @Override
  public void healPartition() throws IOException {
    cluster.healPartitions();
  }

  @Override
  public List<String> listExitedNodes() {
    return cluster.getDescription().listLocalNodes().stream()
        .map(Node::name)
        .filter(node -> directory.getNodeProcess(node).getState() == ProcessState.STOPPED)
        .toList();
  }

  @Override
  public void setSlowDisks(List<String> nodes, boolean slow) throws IOException {
    for (String node : nodes) {
      SyncDelay.setEnabled(cluster.readDataDirectory(node), slow);
    }
  }

  @Override
  public String addNode(String site) throws IOException, InterruptedException {
    return new LocalMembers(directory).addNode(site).name();
  }

  @Override
  public void decommissionNode(String node) throws IOException, InterruptedException {
    new LocalMembers(directory).forgetRemovedNodes(createDeparture(node).decommissionMembers());
  }

  @Override
  public void killAndRemoveNode(String node) throws IOException, InterruptedException {
    cluster.killNodes(directory.readDescription().resolveTarget(node));
    Thread.sleep(DETECTION_TIME);
    new LocalMembers(directory)
        .forgetRemovedNodes(createDeparture(node).removeMembers(MemberDeparture.REMOVAL_SILENCE));
  }

  private MemberDeparture createDeparture(String node) throws IOException {
    return new MemberDeparture(directory.readDescription().openSession(), node, _ -> {});
  }

  /** Deletes the saved copies of the data directories. */
  @Override
  public void close() throws IOException {
    for (Node node : cluster.getDescription().listLocalNodes()) {
      ClusterDirectory.deleteRecursively(getSavedDisk(node.name()));
    }
  }

  private static boolean isListening(Node node) {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), node.sqlPort())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private Path getSavedDisk(String node) {
    return directory.getDataDirectory(node).resolveSibling("saved-data");
  }

  private List<Node> resolveNodes(List<String> names) {
    return names.stream()
        .flatMap(name -> cluster.getDescription().resolveTarget(name).stream())
        .toList();
  }
}
