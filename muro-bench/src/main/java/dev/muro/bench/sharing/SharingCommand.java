package dev.muro.bench.sharing;

import dev.muro.bench.check.Violations;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.ClusterOptions;
import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.report.BenchReport;
import java.io.IOException;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A scenario of {@code muro bench} that runs a {@link SharingScenario} under several layouts. */
@Command(sortOptions = false)
public abstract class SharingCommand implements Callable<Integer> {
  /** The head office, a region, and two further regions for its spikes. */
  private static final int MIN_SITE_COUNT = 4;

  /** Compiles the statements and fills the caches where no allocator has to settle. */
  private static final int FIXED_LAYOUT_WARM_UP_SECONDS = 15;

  /** Who changes the regional layout with which each run starts. */
  private enum Layout {
    STATIC,
    SEQUENTIAL,
    JOINT,
    EXPERT;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** {@code muro bench payee-check}. */
  @Command(name = "payee-check", description = "All sites read rows that their home sites update.")
  public static final class PayeeCheck extends SharingCommand {
    public PayeeCheck() {
      super(new SharingScenario.PayeeCheck());
    }
  }

  /** {@code muro bench card-switch}. */
  @Command(name = "card-switch", description = "One site updates a child table of all regions.")
  public static final class CardSwitch extends SharingCommand {
    public CardSwitch() {
      super(new SharingScenario.CardSwitch());
    }
  }

  /** {@code muro bench rotating-spikes}. */
  @Command(name = "rotating-spikes", description = "Three sites use one region's rows in turn.")
  public static final class RotatingSpikes extends SharingCommand {
    public RotatingSpikes() {
      super(new SharingScenario.RotatingSpikes());
    }
  }

  /** {@code muro bench column-update}. */
  @Command(name = "column-update", description = "Two sites update different columns of a row.")
  public static final class ColumnUpdate extends SharingCommand {
    public ColumnUpdate() {
      super(new SharingScenario.ColumnUpdate());
    }
  }

  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();

  @Option(
      names = "--layouts",
      split = ",",
      paramLabel = "LAYOUT",
      defaultValue = "sequential,joint,expert",
      description = "Run in turn: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private List<Layout> layouts = List.of();

  @Option(
      names = "--settle-seconds",
      paramLabel = "N",
      description = "Unmeasured time in which the allocator works. Default: ${DEFAULT-VALUE}.")
  private int settleSeconds = 90;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Measured time. Default: 30; 225 for rotating-spikes.")
  private @Nullable Integer measuredSeconds;

  @Option(
      names = "--parties",
      paramLabel = "N",
      description = "Rows per table and region. Default: ${DEFAULT-VALUE}.")
  private int partyCount = 5_000;

  @Option(names = "--seed", paramLabel = "N", description = "Determines the arrivals and keys.")
  private long seed = 1;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean helpRequested;

  private final SharingScenario scenario;
  private final Violations violations = new Violations();

  private SharingCommand(SharingScenario scenario) {
    this.scenario = scenario;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile cluster = ClusterFile.read(clusterOptions.resolveClusterPath());
    int seconds = measuredSeconds == null ? scenario.getDefaultSeconds() : measuredSeconds;
    if (cluster.sites().size() < MIN_SITE_COUNT
        || seconds < 1
        || settleSeconds < 0
        || partyCount < 1) {
      throw new IllegalArgumentException(
          ("expected at least %d sites, positive --seconds and --parties, and no negative"
                  + " --settle-seconds, but got %d, %d, %d and %d")
              .formatted(
                  MIN_SITE_COUNT, cluster.sites().size(), seconds, partyCount, settleSeconds));
    }
    Map<Layout, Double> meanMillis = new EnumMap<>(Layout.class);
    try {
      for (Layout layout : layouts) {
        meanMillis.put(
            layout, runLayout(new PartyTables(cluster, partyCount, violations), layout, seconds));
      }
    } catch (SQLException e) {
      System.err.println("muro bench: SQLSTATE " + e.getSQLState() + ": " + e.getMessage());
      return reportViolations() ? BenchReport.EXIT_WRONG_ANSWER : BenchReport.EXIT_INCOMPLETE;
    }
    Double jointMillis = meanMillis.remove(Layout.JOINT);
    if (jointMillis != null) {
      meanMillis.forEach(
          (layout, millis) ->
              System.out.printf(Locale.ROOT, "joint / %s: %.2f%n", layout, jointMillis / millis));
    }
    if (reportViolations()) {
      return BenchReport.EXIT_WRONG_ANSWER;
    }
    System.out.println("Every answer was right.");
    return ExitCode.OK;
  }

  private boolean reportViolations() {
    violations.getExamples().forEach(example -> System.out.println("Wrong answer: " + example));
    return violations.getTotalCount() > 0;
  }

  /** Returns the mean response time of the scored requests, on new tables. */
  private double runLayout(PartyTables tables, Layout layout, int seconds)
      throws SQLException, InterruptedException {
    try (FailoverConnection connection = tables.connect(0, 0)) {
      connection.execute("CALL muro.pause_allocator()");
      tables.createTables(connection);
      if (layout == Layout.EXPERT) {
        scenario.applyExpertLayout(tables, connection);
      }
      String lastMoveId =
          PartyTables.fetchValue(connection, "SELECT coalesce(max(move_id), 0) FROM muro.moves");
      StreamDriver driver = new StreamDriver(tables, scenario.listStreams(tables));
      try (driver) {
        sendTraffic(tables, connection, driver, layout, seconds);
      }
      driver.throwUnexpectedFailure();
      tables.checkFinalState(connection);
      printResult(
          layout,
          driver,
          PartyTables.fetchValue(
              connection,
              "SELECT count(*) || ' moves copied ' || coalesce(sum(bytes_copied), 0) || ' bytes'"
                  + " FROM muro.moves WHERE move_id > "
                  + lastMoveId));
      return driver.getScoredMeanMillis();
    }
  }

  private void sendTraffic(
      PartyTables tables,
      FailoverConnection connection,
      StreamDriver driver,
      Layout layout,
      int seconds)
      throws SQLException, InterruptedException {
    boolean isAutomatic = layout == Layout.SEQUENTIAL || layout == Layout.JOINT;
    if (isAutomatic) {
      connection.execute("CALL muro.set_allocator('mode', '" + layout + "')");
      connection.execute("CALL muro.resume_allocator()");
    }
    long startNanos =
        System.nanoTime()
            + TimeUnit.SECONDS.toNanos(
                isAutomatic
                    ? settleSeconds
                    : Math.min(settleSeconds, FIXED_LAYOUT_WARM_UP_SECONDS));
    List<Thread> sources =
        driver.startArrivals(seed, startNanos, startNanos + TimeUnit.SECONDS.toNanos(seconds));
    try {
      for (int second = 0; layout == Layout.EXPERT && second < seconds; second++) {
        TimeUnit.NANOSECONDS.sleep(
            startNanos + TimeUnit.SECONDS.toNanos(second) - System.nanoTime());
        scenario.applyExpertSchedule(tables, connection, second);
      }
      for (Thread source : sources) {
        source.join();
      }
    } finally {
      sources.forEach(Thread::interrupt);
    }
  }

  private static void printResult(Layout layout, StreamDriver driver, String moves) {
    System.out.printf(
        Locale.ROOT,
        "%s: mean %.1f ms, %d missed; %s%n",
        layout,
        driver.getScoredMeanMillis(),
        driver.getMissedCount(),
        moves);
    driver
        .getMicrosByName()
        .forEach(
            (name, micros) ->
                System.out.printf(
                    Locale.ROOT,
                    "  %-14s %7d requests, mean %6.1f, p50 %6.1f, p99 %6.1f ms%n",
                    name,
                    micros.getTotalCount(),
                    micros.getMean() / 1000,
                    micros.getValueAtPercentile(50) / 1000.0,
                    micros.getValueAtPercentile(99) / 1000.0));
  }
}
