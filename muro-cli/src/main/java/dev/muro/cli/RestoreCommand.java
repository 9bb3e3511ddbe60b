package dev.muro.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Restore a backup into an empty cluster of any shape.")
final class RestoreCommand implements Callable<Integer> {
  @Mixin HelpOption help = new HelpOption();
  @Mixin BackupSecrets secrets = new BackupSecrets();

  @ArgGroup(multiplicity = "1")
  ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "PATH",
      description = "A directory that all nodes share, or an s3:// URL.")
  String path = "";

  @Option(
      names = "--at",
      paramLabel = "TIMESTAMP",
      description =
          "ISO 8601 with an offset, such as 2027-01-31T18:00:00Z. Default: the newest state.")
  @Nullable OffsetDateTime time;

  @Override
  public Integer call() throws IOException, SQLException {
    System.out.println(
        "Restored the state as of "
            + secrets.callProcedure(cluster.readDescription(), "restore", path, time)
            + ".");
    return ExitCode.OK;
  }
}
