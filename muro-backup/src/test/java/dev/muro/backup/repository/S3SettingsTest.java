package dev.muro.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3SettingsTest {
  private final Map<String, String> environment = new HashMap<>();

  private String resolveServer() {
    Map<String, String> options = S3Settings.resolveOptions(environment);
    return options.get("aws_endpoint_url") + " " + options.get("aws_region");
  }

  @Test
  void endpointAndRegionFollowThePrecedenceOfTheAwsTools(@TempDir Path directory)
      throws IOException {
    assertThat(S3Settings.resolveOptions(environment)).isEmpty();
    Path file =
        Files.writeString(
            directory.resolve("config"),
            """
            [default]
            endpoint_url = http://127.0.0.1:1
            region = first
            [profile vault]
            endpoint_url = http://127.0.0.1:9
            services = local
            [services local]
            s3 =
              endpoint_url = http://127.0.0.1:2
            """);

    environment.put("AWS_CONFIG_FILE", file.toString());
    assertThat(resolveServer()).isEqualTo("http://127.0.0.1:1 first");
    environment.putAll(Map.of("AWS_PROFILE", "vault", "AWS_DEFAULT_REGION", "second"));
    assertThat(resolveServer()).isEqualTo("http://127.0.0.1:2 second");
    environment.putAll(Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1:3", "AWS_REGION", "third"));
    assertThat(resolveServer()).isEqualTo("http://127.0.0.1:3 third");
    environment.put("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:4");
    assertThat(resolveServer()).isEqualTo("http://127.0.0.1:4 third");
  }
}
