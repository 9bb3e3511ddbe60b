package dev.muro.cli.cluster;

import dev.muro.bench.LocalAccess;
import dev.muro.cli.cluster.ClusterDescription.Node;
import dev.muro.server.DataDirectory;
import dev.muro.server.NodeConfig;
import dev.muro.wan.LinkStatus;
import dev.muro.wan.WanControlClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/** Starts, stops and injects faults into the processes of an initialized cluster directory. */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration START_TIMEOUT_PER_NODE = Duration.ofSeconds(3);
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

  private final ClusterDirectory directory;
  private final ClusterDescription description;

  /** The state of one node; {@code sqlFailure} is empty when it answers SQL. */
  public record NodeStatus(Node node, ProcessState state, Optional<String> sqlFailure) {}

  private LocalCluster(ClusterDirectory directory, ClusterDescription description) {
    this.directory = directory;
    this.description = description;
  }

  /** Opens the cluster in {@code directory}, whether or not it is running. */
  public static LocalCluster open(ClusterDirectory directory) throws IOException {
    ClusterDescription description = directory.readDescription();
    if (description.listLocalNodes().isEmpty() && directory.listEmulatorProcesses().isEmpty()) {
      throw new IOException(
          directory.root() + " has no nodes of its own; pass the directory of one host");
    }
    for (Node node : description.listLocalNodes()) {
      // The configuration files hold absolute paths, so a copy would run on the original's data.
      if (!directory.getDataDirectory(node.name()).toString().equals(node.dataDirectory())) {
        throw new IOException(
            "%s was moved or copied: data_directory of %s is %s"
                .formatted(directory.root(), node.name(), node.dataDirectory()));
      }
    }
    return new LocalCluster(directory, description);
  }

  /** Returns cluster.json as it was when the cluster was opened. */
  public ClusterDescription getDescription() {
    return description;
  }

  /**
   * Stops what is running, starts the emulator and all nodes from the current build, and returns
   * when every node answers SQL. If a process exits, nothing is left running. After a timeout the
   * nodes keep running, since they may wait for other hosts or for an operator's command.
   *
   * @param detached whether the processes are shielded from the terminal's signals
   * @return why the nodes run without answering SQL, as before {@code cluster init}; otherwise
   *     empty
   */
  public Optional<String> start(boolean detached) throws IOException, InterruptedException {
    int nodeCount = description.listLocalNodes().size();
    return start(detached, START_TIMEOUT.plus(START_TIMEOUT_PER_NODE.multipliedBy(nodeCount)));
  }

  /** The same, with a {@code timeout} of the caller's choice. */
  public Optional<String> start(boolean detached, Duration timeout)
      throws IOException, InterruptedException {

    try (FileChannel _ = directory.acquireLock()) {
      stop();
      directory.copyClassPath();
      try {
        List<Node> nodes = description.listLocalNodes();
        Deadline deadline = Deadline.after(timeout);
        new LocalEmulator(directory).start(detached, Deadline.after(START_TIMEOUT));
        Map<Node, Process> processes = startNodes(nodes, detached);
        return waitForService(processes, deadline);
      } catch (IOException | InterruptedException e) {
        if (!detached || !(e instanceof InterruptedIOException)) {
          ManagedProcess.killAll(listProcesses());
        }
        throw e;
      }
    }
  }

  /** Like {@link #start}, but fails and stops all processes unless every node answers SQL. */
  public void startAttached() throws IOException, InterruptedException {
    Optional<String> problem = start(/* detached= */ false);
    if (problem.isPresent()) {
      ManagedProcess.killAll(listProcesses());
      throw new IOException(problem.get());
    }
  }

  private Optional<String> waitForService(Map<Node, Process> processes, Deadline deadline)
      throws IOException, InterruptedException {
    LocalStartup startup = new LocalStartup(directory, description);
    for (Node node : processes.keySet()) {
      if (!waitForNode(node, processes, deadline, () -> startup.tryDescribeNode(node.name()))) {
        throw createTimeout(node, "does not answer on its peer port");
      }
    }
    Optional<String> problem = startup.completeStart();
    for (Node node : processes.keySet()) {
      if (problem.isEmpty() && !waitForSql(node, processes, deadline)) {
        String failure = SqlProbe.findFailure(description, node).orElse("timeout");
        throw createTimeout(node, "does not answer SQL: " + failure);
      }
    }
    for (Node node : processes.keySet()) {
      // A client's first statements would end the warm-up. One that is late is no failure.
      var _ = problem.isEmpty() && waitForNode(node, processes, deadline, () -> isWarm(node));
    }
    return problem;
  }

  /** Returns whether the local {@code node}, which answers SQL, has ended its warm-up. */
  static boolean isWarm(Node node) {
    Path dataDirectory = Path.of(Objects.requireNonNull(node.dataDirectory()));
    return !Files.exists(new DataDirectory(dataDirectory).getWarmUpDirectory());
  }

  private InterruptedIOException createTimeout(Node node, String problem) throws IOException {
    return new InterruptedIOException(
        getProcess(node).createFailure("keeps running, but " + problem).getMessage());
  }

  /** Sends SIGTERM to every process, and SIGKILL to those that outlast the timeout. */
  public void stop() throws IOException, InterruptedException {
    List<ManagedProcess> nodes = getProcesses(description.listLocalNodes());
    // The emulator ends last, since nodes may talk to each other while they shut down.
    stopProcesses(nodes);
    stopProcesses(directory.listEmulatorProcesses());
    requireUnusedData(description.listLocalNodes());
  }

  static void stopProcesses(List<ManagedProcess> processes)
      throws IOException, InterruptedException {
    for (ManagedProcess process : processes) {
      process.requestStop();
    }
    if (!ManagedProcess.waitForExit(processes, STOP_TIMEOUT)) {
      ManagedProcess.killAll(processes);
    }
  }

  /** Fails if a node runs that has no pid file, as under a supervisor. */
  private void requireUnusedData(List<Node> nodes) throws IOException, InterruptedException {
    for (Node node : nodes) {
      DataDirectory data = new DataDirectory(readDataDirectory(node.name()));
      if (!Deadline.after(STOP_TIMEOUT).waitUntil(() -> !data.isInUse())) {
        throw new IOException(
            "%s runs in a process that 'muro cluster' did not start, and uses %s; stop that process"
                .formatted(node.name(), data.root()));
      }
    }
  }

  /**
   * Returns the directory that the node's configuration names, which may be on a volume of its own.
   */
  Path readDataDirectory(String nodeName) throws IOException {
    ManagedProcess process = directory.getNodeProcess(nodeName);
    return process.directory().resolve(NodeConfig.read(process.getConfigFile()).dataDirectory());
  }

  /** Sends SIGKILL to {@code nodes} and waits until they have ended. */
  public void killNodes(List<Node> nodes) throws IOException, InterruptedException {
    ManagedProcess.killAll(getProcesses(nodes));
  }

  /** Sends SIGSTOP or SIGCONT to {@code nodes}, and fails if none of them is running. */
  public void setPaused(List<Node> nodes, boolean paused) throws IOException, InterruptedException {
    boolean anySignaled = false;
    for (Node node : nodes) {
      anySignaled |= getProcess(node).sendSignal(paused ? "STOP" : "CONT");
    }
    if (!anySignaled) {
      throw new IOException("not running: " + nodes.stream().map(Node::name).toList());
    }
  }

  /** Kills {@code nodes} and empties their data directories. */
  public void wipeNodes(List<Node> nodes) throws IOException, InterruptedException {
    wipeNodes(nodes, _ -> false);
  }

  void wipeNodes(List<Node> nodes, Predicate<Path> isKept)
      throws IOException, InterruptedException {
    try (FileChannel _ = directory.acquireLock()) {
      killNodes(nodes);
      requireUnusedData(nodes);

      for (Node node : nodes) {
        // The directory itself stays, since it may be a mount point or a symbolic link.
        try (DirectoryStream<Path> entries =
            Files.newDirectoryStream(
                Files.createDirectories(readDataDirectory(node.name())),
                entry -> !entry.endsWith("lost+found") && !isKept.test(entry))) {
          for (Path entry : entries) {
            ClusterDirectory.deleteRecursively(entry);
          }
        }
      }
    }
  }

  /**
   * Kills {@code nodes} if they run, starts them, and waits for them to answer SQL.
   *
   * @return the nodes that run but did not answer in time, as a wiped node behind a partition
   */
  public List<Node> restartNodes(List<Node> nodes) throws IOException, InterruptedException {
    Map<Node, Process> processes = relaunchNodes(nodes);
    Deadline deadline = Deadline.after(RESTART_TIMEOUT);
    List<Node> unready = new ArrayList<>();
    for (Node node : nodes) {
      if (!waitForSql(node, processes, deadline)) {
        unready.add(node);
      }
    }
    return unready;
  }

  /** Kills {@code nodes} if they run and starts them, without waiting for them. */
  Map<Node, Process> relaunchNodes(List<Node> nodes) throws IOException, InterruptedException {
    try (FileChannel _ = directory.acquireLock()) {
      requireEmulator();
      killNodes(nodes);
      return startNodes(nodes, true);
    }
  }

  /** Silently drops the traffic between {@code sites} and the other sites. */
  public void partitionSites(List<String> sites) throws IOException {
    // The lock waits for the emulator of a node that is being added.
    try (FileChannel _ = directory.acquireLock()) {
      cutLinks(sites);
    }
  }

  private void cutLinks(List<String> sites) throws IOException {
    boolean servesAnySite = false;
    for (String site : sites) {
      if (!description.listSiteNames().contains(site)) {
        throw new IllegalArgumentException(
            "no site is called %s; the sites are %s".formatted(site, description.listSiteNames()));
      }
      servesAnySite |= new LocalEmulator(directory).servesSite(site);
    }
    if (!servesAnySite) {
      throw new IllegalArgumentException(
          "no link emulator of %s runs on this host; run the command on each site's emulator host"
              .formatted(sites));
    }
    requireEmulator();
    for (WanControlClient client : createEmulatorClients()) {
      // An emulator knows only the sites that existed when it was configured.
      List<String> knownSites =
          client.getStatus().stream()
              .map(LinkStatus::from)
              .filter(sites::contains)
              .distinct()
              .toList();
      if (!knownSites.isEmpty()) {
        client.partition(knownSites);
      }
    }
  }

  /** Ends all partitions. */
  public void healPartitions() throws IOException {
    try (FileChannel _ = directory.acquireLock()) {
      requireEmulator();
      for (WanControlClient client : createEmulatorClients()) {
        client.heal();
      }
    }
  }

  /** Returns the state of the node's process and, if it runs, the result of a SQL probe. */
  public NodeStatus probeNode(Node node) {
    ProcessState state = isRemoved(node) ? ProcessState.REMOVED : getProcess(node).getState();
    return new NodeStatus(
        node,
        state,
        state == ProcessState.RUNNING
            ? SqlProbe.findFailure(description, node)
            : Optional.of("no answer"));
  }

  /** Returns the benchmark's access to the cluster in {@code path}, and leaves its pinned cores. */
  public static LocalAccess prepareBenchmark(Path path) {
    try {
      ClusterDirectory directory = ClusterDirectory.of(path);
      CorePinning.avoidNodeCores(directory);
      return new LocalAccess(new LocalOutageInjector(path), new LocalEmulator(directory));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while pinning the benchmark", e);
    }
  }

  /** Returns the CPU time that the running nodes have used. */
  public double readCpuSeconds() {
    return getProcesses(description.listLocalNodes()).stream()
        .mapToDouble(process -> ProcessCpu.readSeconds(process.readPid()))
        .sum();
  }

  public boolean hasEmulator() {
    return !directory.listEmulatorProcesses().isEmpty();
  }

  public ProcessState getEmulatorState() {
    return directory.listEmulatorProcesses().stream()
        .map(ManagedProcess::getState)
        .filter(state -> state != ProcessState.RUNNING)
        .findFirst()
        .orElse(ProcessState.RUNNING);
  }

  /** Returns the directed links that a partition has cut. */
  public List<LinkStatus> listCutLinks() throws IOException {
    requireEmulator();
    List<LinkStatus> links = new ArrayList<>();
    for (WanControlClient client : createEmulatorClients()) {
      client.getStatus().stream().filter(LinkStatus::cut).forEach(links::add);
    }
    return links;
  }

  private Map<Node, Process> startNodes(List<Node> nodes, boolean detached)
      throws IOException, InterruptedException {
    for (Node node : nodes) {
      NodeConfig config = NodeConfig.read(getProcess(node).getConfigFile());
      Ports.requireFree(List.of(config.sqlPort(), config.httpPort(), config.peerPort()));
    }
    Map<Node, Process> processes = new LinkedHashMap<>();
    for (Node node : nodes) {
      processes.put(
          node,
          getProcess(node)
              .start(
                  JvmOptions.createForNode(
                      directory, getProcess(node), description.listLocalNodes().size()),
                  directory.getClassPathArgumentFile(),
                  detached));
    }
    JsonFiles.write(
        directory.getDescriptionFile(), description.withPids(node -> getProcess(node).readPid()));
    return processes;
  }

  private boolean waitForSql(Node node, Map<Node, Process> processes, Deadline deadline)
      throws IOException, InterruptedException {
    return waitForNode(
        node, processes, deadline, () -> SqlProbe.findFailure(description, node).isEmpty());
  }

  /**
   * Returns whether {@code condition} is met, or {@code node} learns that it was removed, before
   * the deadline. Fails if the process of any member exits.
   */
  private boolean waitForNode(
      Node node, Map<Node, Process> processes, Deadline deadline, Deadline.Condition condition)
      throws IOException, InterruptedException {
    return deadline.waitUntil(
        () -> {
          for (Map.Entry<Node, Process> entry : processes.entrySet()) {
            if (!entry.getValue().isAlive() && !isRemoved(entry.getKey())) {
              getProcess(entry.getKey()).requireAlive(entry.getValue());
            }
          }
          return isRemoved(node) || condition.isMet();
        });
  }

  private boolean isRemoved(Node node) {
    try {
      return new DataDirectory(readDataDirectory(node.name())).isRemoved();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void requireEmulator() throws IOException {
    if (getEmulatorState() != ProcessState.RUNNING) {
      throw new IOException(
          "the link emulator is not running; run 'muro cluster start --dir "
              + directory.root()
              + "'");
    }
  }

  private List<WanControlClient> createEmulatorClients() throws IOException {
    return new LocalEmulator(directory).createClients();
  }

  private ManagedProcess getProcess(Node node) {
    return directory.getNodeProcess(node.name());
  }

  private List<ManagedProcess> getProcesses(List<Node> nodes) {
    return nodes.stream().map(this::getProcess).toList();
  }

  private List<ManagedProcess> listProcesses() {
    List<ManagedProcess> processes = new ArrayList<>(getProcesses(description.listLocalNodes()));
    processes.addAll(directory.listEmulatorProcesses());
    return processes;
  }
}
