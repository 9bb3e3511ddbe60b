package dev.muro.backup.repository;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;

/** Finds the endpoint, the region and the credentials in the settings of the AWS tools. */
public final class S3Settings {
  private S3Settings() {}

  /**
   * Returns {@link BackupLocation#S3_OPTIONS}. The endpoint and the region follow the precedence of
   * those tools, so that the nodes use the same server as the command.
   */
  public static Map<String, String> resolveOptions(Map<String, String> environment) {
    Map<String, String> options = new LinkedHashMap<>();
    for (String name : BackupLocation.S3_OPTIONS) {
      findVariable(environment, name.toUpperCase(Locale.ROOT))
          .ifPresent(value -> options.put(name, value));
    }
    findVariable(environment, "AWS_ENDPOINT_URL_S3")
        .or(() -> findVariable(environment, "AWS_ENDPOINT_URL"))
        .or(() -> findProfileEndpoint(environment))
        .ifPresent(value -> options.put("aws_endpoint_url", value));
    findVariable(environment, "AWS_REGION")
        .or(() -> findVariable(environment, "AWS_DEFAULT_REGION"))
        .or(() -> findProfile(environment).flatMap(profile -> profile.property("region")))
        .ifPresent(value -> options.put("aws_region", value));
    return options;
  }

  private static Optional<String> findVariable(Map<String, String> environment, String name) {
    return Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
  }

  private static Optional<String> findProfileEndpoint(Map<String, String> environment) {
    Optional<Profile> profile = findProfile(environment);
    return profile
        .flatMap(found -> found.property("services"))
        .flatMap(name -> readConfiguration(environment).getSection("services", name))
        .flatMap(services -> services.property("s3.endpoint_url"))
        .or(() -> profile.flatMap(found -> found.property("endpoint_url")));
  }

  private static Optional<Profile> findProfile(Map<String, String> environment) {
    return readConfiguration(environment)
        .profile(findVariable(environment, "AWS_PROFILE").orElse("default"));
  }

  private static ProfileFile readConfiguration(Map<String, String> environment) {
    ProfileFile.Aggregator files = ProfileFile.aggregator();
    findVariable(environment, "AWS_CONFIG_FILE")
        .map(Path::of)
        .or(() -> findVariable(environment, "HOME").map(home -> Path.of(home, ".aws", "config")))
        .filter(Files::isRegularFile)
        .map(
            file ->
                ProfileFile.builder().content(file).type(ProfileFile.Type.CONFIGURATION).build())
        .ifPresent(files::addFile);
    return files.build();
  }
}
