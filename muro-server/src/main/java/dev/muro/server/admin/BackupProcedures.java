package dev.muro.server.admin;

import dev.muro.backup.BackupService;
import dev.muro.backup.repository.BackupLocation;
import dev.muro.common.SqlState;
import dev.muro.types.SqlType;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The procedures behind {@code muro backup} and {@code muro restore}. */
final class BackupProcedures {
  private static final List<String> OPTION_NAMES =
      Stream.concat(Stream.of(BackupLocation.KEY_OPTION), BackupLocation.S3_OPTIONS.stream())
          .toList();

  private BackupProcedures() {}

  static List<ProcedureDefinition> defineProcedures(BackupService backups) {
    ProcedureDefinition backup =
        ProcedureDefinition.ofCommand(
                "backup",
                arguments -> {
                  if (arguments.findValue("continuous", Boolean.class).orElse(false)) {
                    backups.startArchive(
                        parseLocation(arguments), arguments.context().listFenceKeys());
                  } else {
                    backups.takeSnapshot(
                        parseLocation(arguments), arguments.context().listFenceKeys());
                  }
                })
            .addParameter("location", SqlType.TEXT)
            .addOptionalParameter("continuous", SqlType.BOOLEAN);
    ProcedureDefinition restore =
        new ProcedureDefinition(
                "restore",
                arguments ->
                    List.<@Nullable Object[]>of(new Object[] {restoreBackup(backups, arguments)}))
            .addParameter("location", SqlType.TEXT)
            .addOptionalParameter("at", SqlType.TIMESTAMPTZ)
            .addColumn("restored_time", SqlType.TIMESTAMPTZ);
    for (String name : OPTION_NAMES) {
      backup.addOptionalParameter(name, SqlType.TEXT);
      restore.addOptionalParameter(name, SqlType.TEXT);
    }
    restore.addOptionalParameter(BackupLocation.SOURCE_CLUSTER_OPTION, SqlType.TEXT);
    return List.of(backup, restore);
  }

  private static Instant restoreBackup(
      BackupService backups, ProcedureDefinition.Arguments arguments) {
    Instant time =
        backups.restoreBackup(
            parseSource(arguments),
            arguments.findValue("at", Instant.class).orElse(null),
            arguments.context().listFenceKeys());
    for (String warning : backups.listRestoreWarnings()) {
      arguments.context().reportNotice(SqlState.WARNING.getCode(), warning);
    }
    return time.truncatedTo(ChronoUnit.MICROS);
  }

  private static BackupLocation parseSource(ProcedureDefinition.Arguments arguments) {
    BackupLocation location = parseLocation(arguments);
    return arguments
        .findValue(BackupLocation.SOURCE_CLUSTER_OPTION, String.class)
        .map(BackupLocation::parseClusterId)
        .map(location::withSourceCluster)
        .orElse(location);
  }

  private static BackupLocation parseLocation(ProcedureDefinition.Arguments arguments) {
    Map<String, String> options = new LinkedHashMap<>();
    OPTION_NAMES.forEach(
        name ->
            arguments.findValue(name, String.class).ifPresent(value -> options.put(name, value)));
    return new BackupLocation(arguments.getValue("location", String.class), options);
  }
}
