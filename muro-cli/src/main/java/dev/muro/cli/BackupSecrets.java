package dev.muro.cli;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.S3Settings;
import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.SqlProbe;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The key and the S3 credentials of a backup location, and the calls that pass them to a cluster.
 */
final class BackupSecrets {
  private static final int MAX_KEY_FILE_BYTES = 4096;

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description = "Encryption key: 32 or more random characters, as from `openssl rand -hex 32`.")
  @Nullable Path keyFile;

  BackupLocation resolveLocation(String path) throws IOException {
    Map<String, String> options = new LinkedHashMap<>();
    if (keyFile != null) {
      options.put(BackupLocation.KEY_OPTION, readKey(keyFile));
    }
    if (!path.contains("://")) {
      return new BackupLocation(Path.of(path).toAbsolutePath().normalize().toString(), options);
    }
    options.putAll(S3Settings.resolveOptions(System.getenv()));
    return new BackupLocation(path, options);
  }

  /** Ignores a byte order mark and the line end that an editor adds. */
  private static String readKey(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      String key =
          new String(input.readNBytes(MAX_KEY_FILE_BYTES), StandardCharsets.UTF_8)
              .replace("\uFEFF", "")
              .strip();
      if (input.read() >= 0 || !key.matches("[ -~]*")) {
        throw new IllegalArgumentException(
            "key file "
                + file
                + " must be one line of at most "
                + MAX_KEY_FILE_BYTES
                + " ASCII characters");
      }
      return key;
    }
  }

  /**
   * Calls {@code muro.backup} or {@code muro.restore}, and returns its result, if it has one.
   * Another node takes over the wait for a lost one.
   */
  static String callProcedure(
      ClusterDescription cluster, String name, BackupLocation location, @Nullable Object argument)
      throws IOException, SQLException {
    List<@Nullable Object> values =
        new ArrayList<>(
            Arrays.asList(
                location.path(), argument, location.options().get(BackupLocation.KEY_OPTION)));
    BackupLocation.S3_OPTIONS.forEach(option -> values.add(location.options().get(option)));
    Optional.ofNullable(location.options().get(BackupLocation.SOURCE_CLUSTER_OPTION))
        .ifPresent(values::add);
    SQLException lastFailure = new SQLException("the cluster has no nodes");
    for (ClusterDescription.Node node : cluster.listNodes()) {
      try (Connection connection = SqlProbe.openConnection(cluster, node, Duration.ZERO);
          Closeable _ = new AdminClient(cluster.openSession()).startProgressReport(name);
          PreparedStatement call =
              connection.prepareStatement(
                  "CALL muro." + name + "(?" + ", ?".repeat(values.size() - 1) + ")")) {
        for (int index = 0; index < values.size(); index++) {
          call.setObject(index + 1, values.get(index));
        }
        boolean hasResult = call.execute();
        printWarnings(call.getWarnings());
        return hasResult && call.getResultSet().next() ? call.getResultSet().getString(1) : "";
      } catch (SQLException e) {
        if (!String.valueOf(e.getSQLState()).matches("08...|57P0.")) {
          throw e;
        }
        lastFailure = e;
      }
    }
    throw lastFailure;
  }

  static void printWarnings(@Nullable SQLWarning first) {
    for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
      System.err.println("Warning: " + warning.getMessage());
    }
  }
}
