package dev.muro.cli;

import dev.muro.bench.BenchCommand;
import dev.muro.bench.plans.PlansCommand;
import dev.muro.bench.skew.SkewCommand;
import dev.muro.bench.tpcc.TpccCommand;
import dev.muro.cli.cluster.LocalCluster;
import dev.muro.common.MuroException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.sql.SQLException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParseResult;

/** The {@code muro} command. It exits with 0 on success, 1 on a failure and 2 on a usage error. */
@Command(
    name = "muro",
    versionProvider = VersionProvider.class,
    description = "Muro Ledger, a distributed SQL database that places its own data.",
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      BenchCommand.class,
      PlansCommand.class,
      CompareCommand.class,
      SkewCommand.class,
      TpccCommand.class,
      CheckCommand.class,
      NodeCommand.class,
      BackupCommand.class,
      BackupsCommand.class,
      RestoreCommand.class,
      RecoverCommand.class,
      WanCommand.class
    })
public final class Main {

  @Mixin HelpOption help = new HelpOption();

  @CommandLine.Option(names = "--version", versionHelp = true, description = "Print the version.")
  boolean versionRequested;

  private Main() {}

  /** Runs the command and exits. */
  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new Main(), Main::createCommand)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  /** The benchmark knows no local processes, so it gets their faults from here. */
  private static <T> T createCommand(Class<T> type) throws Exception {
    return type == BenchCommand.class
        ? type.cast(new BenchCommand(LocalCluster::prepareBenchmark))
        : CommandLine.defaultFactory().create(type);
  }

  /** Prints one line for an operating error; any other exception is a bug and keeps its trace. */
  private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed)
      throws Exception {
    boolean isUsageError = failure instanceof IllegalArgumentException;
    if (!isUsageError
        && !(failure instanceof IOException
            || failure instanceof UncheckedIOException
            || failure instanceof MuroException
            || failure instanceof SQLException)) {
      throw failure;
    }
    // The message of a FileSystemException is often just the path.
    boolean needsClassName = failure instanceof FileSystemException || failure.getMessage() == null;
    command.getErr().println("muro: " + (needsClassName ? failure : failure.getMessage()));
    return isUsageError ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }
}
