package dev.muro.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.muro.bench.cluster.ClusterOptions;
import dev.muro.bench.report.BenchReport;
import dev.muro.bench.report.LatencyPlot;
import dev.muro.bench.report.MeasuredObjective;
import dev.muro.bench.sharing.SharingCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code muro bench}. */
@Command(
    name = "bench",
    description = "Loads a bank, runs teller traffic and audits, and checks every answer.",
    sortOptions = false,
    subcommands = {
      SharingCommand.PayeeCheck.class,
      SharingCommand.CardSwitch.class,
      SharingCommand.RotatingSpikes.class,
      SharingCommand.ColumnUpdate.class
    },
    commandListHeading = "%nScenarios with their own tables and options:%n",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Every answer was right.",
      "1:An answer was wrong.",
      "2:Invalid options.",
      "3:The run or its check was incomplete."
    })
public final class BenchCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();

  @Option(names = "--json", paramLabel = "FILE", description = "Also write the report as JSON.")
  private @Nullable Path jsonPath;

  @Option(names = "--plot", paramLabel = "FILE", description = "Also plot the latency as SVG.")
  private @Nullable Path plotPath;

  @Option(
      names = "--baseline",
      paramLabel = "FILE",
      description =
          "The --json report of a run with --layout static, to normalize the objective to.")
  private @Nullable Path baselinePath;

  @Option(
      names = "--records",
      paramLabel = "DIR",
      description = "Directory of the sites' record files. Its name identifies the run.")
  private @Nullable Path recordDirectory;

  @Option(
      names = "--merge",
      description = "Check and report the run in --records. Pass the options that the sites had.")
  private boolean mergesRecords;

  @Mixin private BenchOptions options = new BenchOptions();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean helpRequested;

  @Spec private @Nullable CommandSpec spec;

  private final Function<Path, LocalAccess> localAccess;

  /** Creates the command with {@code localAccess}, which is applied to {@code --dir}. */
  public BenchCommand(Function<Path, LocalAccess> localAccess) {
    this.localAccess = localAccess;
  }

  /** Runs the command by itself, for example against PostgreSQL. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BenchCommand(_ -> LocalAccess.NONE)).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    // The parameter is optional only so that a subcommand can take its place.
    if (spec != null && !spec.commandLine().getParseResult().hasMatchedPositional(0)) {
      throw new ParameterException(spec.commandLine(), "Missing required parameter: 'SCENARIO'");
    }
    try {
      if ((mergesRecords ? 1 : 0) + (options.siteName == null ? 0 : 1)
          != (recordDirectory == null ? 0 : 1)) {
        throw new IllegalArgumentException("pass --records with exactly one of --site and --merge");
      }
      Path clusterDirectory = clusterOptions.getDirectory();
      LocalAccess access =
          clusterDirectory == null || mergesRecords
              ? LocalAccess.NONE
              : localAccess.apply(clusterDirectory);
      ObjectMapper mapper =
          new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
      MeasuredObjective baseline =
          baselinePath == null
              ? null
              : MeasuredObjective.ofReport(mapper.readTree(baselinePath.toFile()));
      BenchReport report;
      if (recordDirectory == null) {
        report = Benchmark.run(clusterOptions.resolveClusterPath(), options, access, System.out);
      } else {
        RunSetup setup = RunSetup.create(clusterOptions.resolveClusterPath(), options, System.out);
        if (!mergesRecords) {
          if (jsonPath != null || plotPath != null || baseline != null) {
            throw new IllegalArgumentException(
                "pass --json, --plot and --baseline to --merge, not to --site");
          }
          return SiteGenerator.runSite(setup, access, recordDirectory)
              ? BenchReport.EXIT_WRONG_ANSWER
              : ExitCode.OK;
        }
        report = RecordMerger.mergeRecords(setup, recordDirectory);
      }
      if (jsonPath != null) {
        mapper.writerWithDefaultPrettyPrinter().writeValue(jsonPath.toFile(), report);
      }
      if (baseline != null) {
        System.out.println(
            MeasuredObjective.ofReport(mapper.valueToTree(report)).formatComparison(baseline));
      }
      if (plotPath != null) {
        Files.writeString(plotPath, LatencyPlot.renderSvg(report));
      }
      return report.computeExitCode();
    } catch (IllegalArgumentException e) {
      System.err.println("muro bench: " + e.getMessage());
      return ExitCode.USAGE;
    } catch (IOException e) {
      System.err.println("muro bench: " + e.getMessage());
      return BenchReport.EXIT_INCOMPLETE;
    } catch (SQLException e) {
      System.err.println("muro bench: SQLSTATE " + e.getSQLState() + ": " + e.getMessage());
      return BenchReport.EXIT_INCOMPLETE;
    }
  }
}
