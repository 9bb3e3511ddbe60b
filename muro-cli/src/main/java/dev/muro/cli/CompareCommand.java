package dev.muro.cli;

import dev.muro.bench.BenchOptions;
import dev.muro.bench.Benchmark;
import dev.muro.bench.bank.Bank;
import dev.muro.bench.bank.DuckDbAudits;
import dev.muro.bench.driver.Scenario;
import dev.muro.bench.report.BenchReport;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.LocalCluster;
import dev.muro.cli.cluster.PortLayout;
import dev.muro.cli.compare.ComparedSystem;
import dev.muro.cli.compare.ComparisonTable;
import dev.muro.cli.compare.Pgbench;
import dev.muro.cli.topology.LinkProfile;
import dev.muro.cli.topology.Topology;
import dev.muro.cli.topology.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "compare",
    sortOptions = false,
    description = {
      "Run the same benchmark against Muro and PostgreSQL in turn, through the same links.",
      "PostgreSQL has a primary at the head office and two quorum standbys."
    })
final class CompareCommand implements Callable<Integer> {
  private static final int MIN_SITE_COUNT = 3;

  /**
   * PostgreSQL's clients wait for the wide area, so they need more connections than the default.
   */
  private static final double POSTGRES_CONNECTIONS_PER_OPERATION = 0.2;

  private static final int POSTGRES_CONNECTIONS_PER_SITE = 20;
  private static final int POSTGRES_SPARE_CONNECTIONS = 100;
  private static final int MAX_DEFAULT_POSTGRES_CONNECTIONS = 4_000;

  @Mixin HelpOption help = new HelpOption();

  @Mixin BenchOptions options = new BenchOptions();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "Holds each system's data while it runs.")
  Path directory = Path.of("");

  @Option(
      names = "--postgres-bin",
      required = true,
      paramLabel = "DIR",
      description = "The directory of initdb, pg_ctl, pg_basebackup, psql and pgbench.")
  Path binDirectory = Path.of("");

  @Option(names = "--systems", split = ",", description = "muro, postgres or, by default, both.")
  List<ComparedSystem.Kind> systems = List.of(ComparedSystem.Kind.values());

  @Option(
      names = "--pgbench-seconds",
      description = "Length of each pgbench run; 0 skips them. Default: ${DEFAULT-VALUE}.")
  int pgbenchSeconds = 30;

  @Option(names = "--pgbench-only", description = "Skip the scenario and the audits.")
  boolean pgbenchOnly;

  @Option(
      names = "--duckdb-jar",
      paramLabel = "FILE",
      description = "DuckDB's JDBC driver, to time the audits there too.")
  @Nullable Path duckDbJar;

  @Option(names = "--sites", paramLabel = "N", description = "Default: the profile's.")
  @Nullable Integer siteCount;

  @Option(names = "--links", paramLabel = "standard|slow", description = "As in cluster start.")
  LinkProfile linkProfile = LinkProfile.STANDARD;

  @Option(names = "--base-port", paramLabel = "P", description = "As in cluster start.")
  @Nullable Integer basePort;

  private final ComparisonTable table = new ComparisonTable();
  private int exitCode = ExitCode.OK;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    Topology topology =
        Topology.generate(
            Objects.requireNonNullElse(siteCount, options.profile.siteCount),
            options.profile.nodesPerSite,
            linkProfile,
            TopologyFile.EMPTY);
    if (topology.sites().size() < MIN_SITE_COUNT
        || options.scenario == Scenario.OUTAGE
        || options.scenario == Scenario.RESTART) {
      throw new IllegalArgumentException(
          "compare needs --sites of at least "
              + MIN_SITE_COUNT
              + " and a scenario other than outage and restart");
    }
    if (!Files.isExecutable(binDirectory.resolve("pgbench"))) {
      throw new IllegalArgumentException("--postgres-bin " + binDirectory + " holds no pgbench");
    }
    Files.createDirectories(directory);
    try {
      for (ComparedSystem.Kind kind : systems) {
        if (!pgbenchOnly) {
          measureBank(kind, topology);
        }
        if (pgbenchSeconds > 0) {
          measurePgbench(kind);
        }
      }
      if (duckDbJar != null) {
        DuckDbAudits.measureAudits(
                new Bank(options.createBankParameters(topology.sites().size())),
                duckDbJar,
                directory,
                options.auditRepeatCount)
            .forEach((audit, seconds) -> table.addAudit("duckdb", audit, seconds));
      }
    } finally {
      table.printTable(System.out);
    }
    return exitCode;
  }

  private void measureBank(ComparedSystem.Kind kind, Topology topology)
      throws IOException, InterruptedException, SQLException {
    BenchOptions run = options.clone();
    if (kind == ComparedSystem.Kind.POSTGRES) {
      // Its layout never changes, so there is no convergence to wait for.
      run.maxWarmUpSeconds = Math.min(run.minWarmUpSeconds, run.maxWarmUpSeconds);
      run.connectionCount =
          Objects.requireNonNullElse(
              run.connectionCount,
              Math.min(
                  MAX_DEFAULT_POSTGRES_CONNECTIONS,
                  POSTGRES_CONNECTIONS_PER_SITE * topology.sites().size()
                      + (int) (POSTGRES_CONNECTIONS_PER_OPERATION * run.getOperationsPerSecond())));
    }
    try (ComparedSystem system = new ComparedSystem(directory.resolve(getName(kind)))) {
      startSystem(system, kind, topology, Objects.requireNonNullElse(run.connectionCount, 0));
      Benchmark.loadData(system.getDirectory().getDescriptionFile(), run, System.out);
      if (kind == ComparedSystem.Kind.POSTGRES) {
        system.runClient(
            binDirectory.resolve("psql"),
            "--no-psqlrc",
            "-c",
            "VACUUM ANALYZE",
            "-c",
            "CHECKPOINT");
      }
      if (run.scenario != Scenario.AUDITS) {
        table.addTellers(getName(kind), runBenchmark(system, run).tellers());
      }
      if (!run.skipAudits) {
        run.scenario = Scenario.AUDITS;
        runBenchmark(system, run).audits().stream()
            .filter(audit -> audit.answerCount() > 0)
            .forEach(audit -> table.addAudit(getName(kind), audit.name(), audit.medianSeconds()));
      }
    }
  }

  private BenchReport runBenchmark(ComparedSystem system, BenchOptions run)
      throws IOException, InterruptedException, SQLException {
    ClusterDirectory cluster = system.getDirectory();
    BenchReport report =
        Benchmark.run(
            cluster.getDescriptionFile(),
            run,
            LocalCluster.prepareBenchmark(cluster.root()),
            System.out);
    if (exitCode != BenchReport.EXIT_WRONG_ANSWER && report.computeExitCode() != ExitCode.OK) {
      exitCode = report.computeExitCode();
    }
    return report;
  }

  private void measurePgbench(ComparedSystem.Kind kind) throws IOException, InterruptedException {
    try (ComparedSystem system = new ComparedSystem(directory.resolve(getName(kind)))) {
      startSystem(system, kind, Pgbench.createTopology(), 0);
      if (kind == ComparedSystem.Kind.POSTGRES) {
        // A sequential scan of the ten branches takes a predicate lock on all, so every pair
        // conflicts.
        system.runClient(
            binDirectory.resolve("psql"),
            "--no-psqlrc",
            "-c",
            "ALTER ROLE CURRENT_USER SET enable_seqscan = off");
      }
      new Pgbench(binDirectory.resolve("pgbench"), system, pgbenchSeconds)
          .measureAll()
          .forEach((name, value) -> table.addFigure(getName(kind), name, value));
    }
  }

  private void startSystem(
      ComparedSystem system, ComparedSystem.Kind kind, Topology topology, int connectionCount)
      throws IOException, InterruptedException {
    System.out.printf("%nStarting %s at %d sites%n", getName(kind), topology.sites().size());
    PortLayout ports = PortLayout.choose(basePort, topology);
    switch (kind) {
      case MURO -> system.startMuro(topology, ports);
      case POSTGRES ->
          system.startPostgres(
              topology,
              ports,
              binDirectory.toAbsolutePath(),
              connectionCount + POSTGRES_SPARE_CONNECTIONS);
    }
  }

  private static String getName(ComparedSystem.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
