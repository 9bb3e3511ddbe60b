package dev.muro.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.muro.cli.topology.Link;
import dev.muro.cli.topology.Topology;
import dev.muro.wan.WanConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * PostgreSQL on a local topology: a primary at the head office and a quorum standby at each of the
 * two nearest sites. The other sites' clients and the standbys reach it through the link emulator.
 */
public final class PostgresCluster {
  private static final int STANDBY_COUNT = 2;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final String USER = "muro";
  private static final String DATABASE = "postgres";

  /** PostgreSQL refuses to run as root, so root runs it as this account. */
  private static final String UNPRIVILEGED_USER = "nobody";

  private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

  private final ClusterDirectory directory;
  private final Topology topology;
  private final PortLayout ports;
  private final Path binDirectory;
  private final String password = ClusterInitializer.generateSecret();
  private final List<Path> startedServers = new CopyOnWriteArrayList<>();

  /** {@code binDirectory} holds initdb, pg_ctl and pg_basebackup. */
  public PostgresCluster(
      ClusterDirectory directory, Topology topology, PortLayout ports, Path binDirectory) {
    this.directory = directory;
    this.topology = topology;
    this.ports = ports;
    this.binDirectory = binDirectory;
  }

  /** Creates and starts the servers in a new directory, and writes cluster.json. */
  public void start(int maxConnectionCount) throws IOException, InterruptedException {
    Ports.requireFree(ports.listPorts());
    Files.createDirectory(directory.root());
    Files.createDirectory(
        getServersDirectory(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    transferOwnership(getServersDirectory());
    startEmulator();
    Path primary = getDataDirectory(0);
    Path passwordFile = Files.writeString(getServersDirectory().resolve("password"), password);
    transferOwnership(passwordFile);
    runServerProgram(
        "initdb",
        "-D",
        primary.toString(),
        "-U",
        USER,
        "--pwfile",
        passwordFile.toString(),
        "--auth",
        "scram-sha-256",
        "--locale",
        "C",
        "--encoding",
        "UTF8");
    appendSettings(primary, formatSettings(maxConnectionCount));
    startServer(0);
    List<Integer> standbySites = listStandbySites();
    for (int site : standbySites) {
      runServerProgram(
          "pg_basebackup",
          "-D",
          getDataDirectory(site).toString(),
          "-h",
          Ports.LOOPBACK_HOST,
          "-p",
          Integer.toString(ports.getRoutePort(site, 0)),
          "-U",
          USER,
          "--write-recovery-conf",
          "--checkpoint",
          "fast",
          "--create-slot",
          "--slot",
          getSiteName(site));
      appendSettings(getDataDirectory(site), "cluster_name = '" + getSiteName(site) + "'\n");
      startServer(site);
    }
    appendSettings(
        primary,
        standbySites.stream()
            .map(this::getSiteName)
            .collect(Collectors.joining(", ", "synchronous_standby_names = 'ANY 1 (", ")'\n")));
    runServerProgram("pg_ctl", "-D", primary.toString(), "reload");
    JsonFiles.write(directory.getDescriptionFile(), createDescription());
  }

  /** Ends the servers and the emulator, also after a failed start. */
  public void stop() throws IOException, InterruptedException {
    try {
      while (!startedServers.isEmpty()) {
        Path server = startedServers.removeLast();
        runServerProgram("pg_ctl", "-D", server.toString(), "--mode", "immediate", "stop");
      }
    } finally {
      ManagedProcess.killAll(List.of(directory.getEmulatorProcess()));
    }
  }

  /** Returns the CPU time that the primary has used. */
  public double readCpuSeconds() throws IOException {
    return ProcessCpu.readSeconds(
        Long.parseLong(
            Files.readAllLines(getDataDirectory(0).resolve("postmaster.pid")).getFirst()));
  }

  /** Durability stays at its defaults. Everything else gives PostgreSQL the whole machine. */
  private static String formatSettings(int maxConnectionCount) {
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return String.format(
        Locale.ROOT,
        """
      listen_addresses = '127.0.0.1'
      unix_socket_directories = ''
      default_transaction_isolation = serializable
      max_connections = %1$d
      max_pred_locks_per_transaction = 256
      shared_buffers = %2$dMB
      effective_cache_size = %3$dMB
      work_mem = 256MB
      maintenance_work_mem = 1GB
      random_page_cost = 1.1
      jit = off
      max_worker_processes = %4$d
      max_parallel_workers = %4$d
      max_parallel_workers_per_gather = %4$d
      min_parallel_table_scan_size = 128kB
      max_wal_size = 8GB
      checkpoint_timeout = 30min
      log_min_error_statement = fatal
      log_min_messages = fatal
      """,
        maxConnectionCount,
        Math.min(memoryMib / 8, 16_384),
        memoryMib / 2,
        Runtime.getRuntime().availableProcessors());
  }

  private void startEmulator() throws IOException, InterruptedException {
    List<WanConfig.Route> routes =
        IntStream.range(1, topology.sites().size())
            .mapToObj(
                site ->
                    new WanConfig.Route(
                        getSiteName(site),
                        getSiteName(0),
                        ports.getRoutePort(site, 0),
                        Ports.LOOPBACK_HOST,
                        ports.getSqlPort(0)))
            .toList();
    ManagedProcess emulator = directory.getEmulatorProcess();
    Files.createDirectories(emulator.directory());
    ClusterInitializer.createEmulatorConfig(topology, ports.getControlPort(), routes)
        .write(emulator.getConfigFile());
    directory.copyClassPath();
    new LocalEmulator(directory).start(false, Deadline.after(START_TIMEOUT));
  }

  private List<Integer> listStandbySites() {
    List<String> siteNames = topology.sites().stream().map(Topology.Site::name).toList();
    return topology.links().stream()
        .filter(link -> link.from().equals(getSiteName(0)))
        .sorted(Comparator.comparingInt(Link::rttMs))
        .limit(STANDBY_COUNT)
        .map(link -> siteNames.indexOf(link.to()))
        .toList();
  }

  private ClusterDescription createDescription() {
    List<ClusterDescription.Site> sites = new ArrayList<>();
    for (int site = 0; site < topology.sites().size(); site++) {
      int port = site == 0 ? ports.getSqlPort(0) : ports.getRoutePort(site, 0);
      sites.add(
          new ClusterDescription.Site(
              getSiteName(site),
              List.of(
                  new ClusterDescription.Node(
                      getSiteName(site) + "-1",
                      Ports.LOOPBACK_HOST,
                      port,
                      0,
                      0,
                      0,
                      getDataDirectory(0).toString()))));
    }
    return new ClusterDescription(sites, topology.links(), DATABASE, USER, password);
  }

  private void startServer(int site) throws IOException, InterruptedException {
    Path dataDirectory = getDataDirectory(site);
    appendSettings(dataDirectory, "port = " + ports.getSqlPort(site) + "\n");
    runServerProgram(
        "pg_ctl",
        "-D",
        dataDirectory.toString(),
        "--log",
        dataDirectory + ".log",
        "--wait",
        "start");
    startedServers.add(dataDirectory);
  }

  private static void appendSettings(Path dataDirectory, String settings) throws IOException {
    Files.writeString(
        dataDirectory.resolve("postgresql.conf"), settings, StandardOpenOption.APPEND);
  }

  private static void transferOwnership(Path path) throws IOException {
    if (IS_ROOT) {
      Files.setOwner(
          path,
          path.getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(UNPRIVILEGED_USER));
    }
  }

  private void runServerProgram(String program, String... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", UNPRIVILEGED_USER, "--") : List.of());
    command.add(binDirectory.resolve(program).toString());
    command.addAll(List.of(arguments));
    Programs.runProgram(command, Map.of("PGPASSWORD", password));
  }

  private Path getServersDirectory() {
    return directory.root().resolve("servers");
  }

  private Path getDataDirectory(int site) {
    return getServersDirectory().resolve(getSiteName(site));
  }

  private String getSiteName(int site) {
    return topology.sites().get(site).name();
  }
}
