package dev.muro.cli;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.ManifestName;
import dev.muro.cli.cluster.SqlProbe;
import dev.muro.server.membership.MembershipProtocol;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = "Restore a backup into an empty cluster, or one table into a running one.")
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

  @Option(
      names = "--source-cluster",
      paramLabel = "ID",
      description = "Whose backups to restore, if several clusters use the location.")
  @Nullable String sourceClusterId;

  @ArgGroup(exclusive = false)
  @Nullable TableOptions table;

  static final class TableOptions {
    @Option(
        names = "--table",
        required = true,
        paramLabel = "NAME",
        description = "Restore only this table.")
    String name = "";

    @Option(
        names = "--as",
        required = true,
        paramLabel = "NEW_NAME",
        description = "The name of the table to create.")
    String newName = "";
  }

  @Override
  public Integer call() throws IOException, SQLException {
    BackupLocation location = secrets.resolveLocation(path);
    if (sourceClusterId != null) {
      location = location.withSourceCluster(BackupLocation.parseClusterId(sourceClusterId));
    }
    System.out.println(
        "Restored the state as of "
            + (table == null
                ? BackupSecrets.callProcedure(cluster.readDescription(), "restore", location, time)
                : restoreTable(table, location))
            + ".");
    return ExitCode.OK;
  }

  private Instant restoreTable(TableOptions options, BackupLocation location)
      throws IOException, SQLException {
    try (Connection connection = SqlProbe.openAnyConnection(cluster.readDescription())) {
      return new TableRestore(
              sourceClusterId == null ? preferOwnBackups(location) : location,
              time == null ? null : time.toInstant(),
              options.name,
              options.newName)
          .restoreTable(connection);
    }
  }

  /** A table comes from the target cluster's own backups, if they begin before {@link #time}. */
  private BackupLocation preferOwnBackups(BackupLocation location) throws IOException {
    List<Long> clusterIds;
    try (BackupRepository repository = new BackupRepository(location)) {
      clusterIds =
          repository.listSnapshots().stream()
              .filter(snapshot -> time == null || !snapshot.getTime().isAfter(time.toInstant()))
              .map(ManifestName::clusterId)
              .distinct()
              .toList();
    }
    if (clusterIds.size() <= 1) {
      return location;
    }
    long ownId = MembershipProtocol.fetchMembership(cluster.openSession()).clusterId();
    return clusterIds.contains(ownId) ? location.withSourceCluster(ownId) : location;
  }
}
