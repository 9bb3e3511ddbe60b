package dev.muro.backup.repository;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Where backups are stored, with the secrets that open them.
 *
 * @param path an absolute directory, or {@code s3://bucket/prefix}
 * @param options {@link #KEY_OPTION}, {@link #SOURCE_CLUSTER_OPTION} and any of {@link #S3_OPTIONS}
 */
public record BackupLocation(String path, Map<String, String> options) {
  public static final String KEY_OPTION = "encryption_key";

  /** Limits a restore to the backups of the cluster with this hexadecimal identifier. */
  public static final String SOURCE_CLUSTER_OPTION = "source_cluster";

  /** In lower case, the environment variables of the AWS tools. */
  public static final List<String> S3_OPTIONS =
      List.of(
          "aws_endpoint_url",
          "aws_region",
          "aws_access_key_id",
          "aws_secret_access_key",
          "aws_session_token");

  private static final List<String> CREDENTIAL_OPTIONS =
      List.of("aws_access_key_id", "aws_secret_access_key", "aws_session_token");

  public static final String S3_PREFIX = "s3://";
  private static final int MIN_KEY_LENGTH = 32;

  public BackupLocation {
    if (!path.matches("(s3://[^/\\x00]+|/)[^\\x00]*")) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "backup location \"" + path + "\" is neither an absolute path nor an s3:// URL");
    }
    if (options.containsKey(KEY_OPTION) && options.get(KEY_OPTION).length() < MIN_KEY_LENGTH) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the encryption key must have at least " + MIN_KEY_LENGTH + " characters");
    }
  }

  /** Fails with 22023 unless {@code text} is a cluster's identifier as the commands print it. */
  public static long parseClusterId(String text) {
    if (!text.matches("\\p{XDigit}{16}")) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cluster identifier \"" + text + "\" does not have 16 hexadecimal digits");
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  public boolean isSameDirectory(BackupLocation other) {
    return !path.startsWith(S3_PREFIX)
        && !other.path.startsWith(S3_PREFIX)
        && Path.of(path).normalize().equals(Path.of(other.path).normalize());
  }

  public Optional<Long> findSourceClusterId() {
    return Optional.ofNullable(options.get(SOURCE_CLUSTER_OPTION))
        .map(BackupLocation::parseClusterId);
  }

  public BackupLocation withSourceCluster(long clusterId) {
    return withOption(SOURCE_CLUSTER_OPTION, HexFormat.of().toHexDigits(clusterId));
  }

  public BackupLocation withOption(String name, String value) {
    Map<String, String> newOptions = new LinkedHashMap<>(options);
    newOptions.put(name, value);
    return new BackupLocation(path, newOptions);
  }

  /** Returns this location without the options that may be renewed while it is in use. */
  public BackupLocation omitCredentials() {
    Map<String, String> newOptions = new LinkedHashMap<>(options);
    CREDENTIAL_OPTIONS.forEach(newOptions::remove);
    return new BackupLocation(path, newOptions);
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return path;
  }
}
