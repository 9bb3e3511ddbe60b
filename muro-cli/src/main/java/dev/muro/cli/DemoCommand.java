package dev.muro.cli;

import dev.muro.bench.BenchOptions;
import dev.muro.bench.Benchmark;
import dev.muro.bench.bank.Profile;
import dev.muro.bench.driver.Scenario;
import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.ClusterInitializer;
import dev.muro.cli.cluster.JvmOptions;
import dev.muro.cli.cluster.LocalCluster;
import dev.muro.cli.cluster.PortLayout;
import dev.muro.cli.topology.LinkProfile;
import dev.muro.cli.topology.Topology;
import dev.muro.cli.topology.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Start five sites, load a small bank, run payday and print the checked report.")
final class DemoCommand implements Callable<Integer> {
  private static final int SITE_COUNT = 5;
  private static final int MAX_WARM_UP_SECONDS = 60;

  @Mixin HelpOption help = new HelpOption();

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Measured time, after the warm-up. Default: ${DEFAULT-VALUE}.")
  int seconds = 60;

  @Option(names = "--exit", description = "Stop the cluster after the report, not at Ctrl-C.")
  boolean exitAfterReport;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "First port. Default: the first free range from 15432.")
  @Nullable Integer basePort;

  /** Set after a failure, so that the logs outlive the demo. */
  private volatile boolean keepsDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    if (seconds < 1) {
      throw new IllegalArgumentException("--seconds is " + seconds + " but must be at least 1");
    }
    Topology topology = Topology.generate(SITE_COUNT, 1, LinkProfile.STANDARD, TopologyFile.EMPTY);
    PortLayout ports = PortLayout.choose(basePort, topology);
    ClusterDirectory directory = ClusterDirectory.of(Files.createTempDirectory("muro-demo-"));
    ClusterInitializer.initializeDirectory(directory, topology, ports);
    Files.createFile(directory.getSmallNodesFile());
    LocalCluster cluster = LocalCluster.open(directory);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> removeCluster(cluster, directory), "demo-shutdown"));
    int exitCode = ExitCode.SOFTWARE;
    try {
      System.out.println("Starting " + SITE_COUNT + " sites in " + directory.root());
      cluster.startAttached();
      printAccess(cluster.getDescription());
      exitCode =
          Benchmark.run(directory.getDescriptionFile(), createOptions(), System.out)
              .computeExitCode();
    } finally {
      keepsDirectory = exitCode != ExitCode.OK;
    }
    System.out.println();
    printAccess(cluster.getDescription());
    if (!exitAfterReport) {
      System.out.println("The cluster is running. Ctrl-C stops it and deletes its data.");
      Thread.currentThread().join();
    }
    return exitCode;
  }

  private static void printAccess(ClusterDescription description) {
    System.out.println(description.formatConsoleLine(description.listNodes().getFirst()));
    System.out.println(description.formatPsqlCommand(description.listNodes().getFirst()));
  }

  private BenchOptions createOptions() {
    BenchOptions options = new BenchOptions();
    options.scenario = Scenario.PAYDAY;
    options.profile = Profile.DEMO;
    options.seconds = seconds;
    options.maxWarmUpSeconds = MAX_WARM_UP_SECONDS;
    // Audits run without a break, and each node assumes that it has a core to spare for them.
    options.skipAudits = JvmOptions.isSmallMachine();
    return options;
  }

  private void removeCluster(LocalCluster cluster, ClusterDirectory directory) {
    boolean keep = keepsDirectory;
    try {
      cluster.stop();
      if (keep) {
        System.err.println("muro: the demo's data and logs are in " + directory.root());
      } else {
        ClusterDirectory.deleteRecursively(directory.root());
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("muro: could not remove the cluster in " + directory.root() + ": " + e);
    }
  }
}
