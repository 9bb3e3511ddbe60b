package dev.muro.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = "Write one consistent snapshot, online. It uploads only what the location lacks.")
final class BackupCommand implements Callable<Integer> {
  @Mixin HelpOption help = new HelpOption();
  @Mixin BackupSecrets secrets = new BackupSecrets();

  @ArgGroup(multiplicity = "1")
  ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "PATH",
      description = "A directory that all nodes share, or an s3:// URL.")
  String path = "";

  @Option(names = "--continuous", description = "Have the cluster go on archiving its changes.")
  boolean isContinuous;

  @Override
  public Integer call() throws IOException, SQLException {
    var _ =
        BackupSecrets.callProcedure(
            cluster.readDescription(), "backup", secrets.resolveLocation(path), isContinuous);
    System.out.println(
        "The snapshot in "
            + path
            + " is complete."
            + (isContinuous ? " The cluster archives its changes there." : ""));
    return ExitCode.OK;
  }
}
