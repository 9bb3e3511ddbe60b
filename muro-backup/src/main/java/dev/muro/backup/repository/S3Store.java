package dev.muro.backup.repository;

import java.io.IOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.utils.Md5Utils;

/** Objects below a prefix of an S3 bucket. */
final class S3Store implements ObjectStore {
  /** The HTTP client has timeouts for connecting and reading, but none for writing. */
  private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(50);

  private final S3Client client;
  private final String bucket;
  private final String prefix;

  /** Without an access key in {@code location}, the client finds the process's own credentials. */
  S3Store(BackupLocation location) {
    String[] parts =
        (location.path().substring(BackupLocation.S3_PREFIX.length()) + "/")
            .replaceAll("/+", "/")
            .split("/", 2);
    bucket = parts[0];
    prefix = parts[1];
    Map<String, String> options = location.options();
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            // Older servers reject aws-chunked uploads and their trailers. All accept Content-MD5.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
            .region(Region.of(options.getOrDefault("aws_region", "us-east-1")));
    if (options.containsKey("aws_endpoint_url")) {
      builder.endpointOverride(URI.create(options.get("aws_endpoint_url"))).forcePathStyle(true);
    }
    String keyId = options.get("aws_access_key_id");
    if (keyId != null) {
      String secret = options.get("aws_secret_access_key");
      String token = options.get("aws_session_token");
      builder.credentialsProvider(
          StaticCredentialsProvider.create(
              token == null
                  ? AwsBasicCredentials.create(keyId, secret)
                  : AwsSessionCredentials.create(keyId, secret, token)));
    }
    client = builder.build();
  }

  @Override
  public void writeObject(String name, byte[] content) throws IOException {
    var _ =
        sendRequest(
            name,
            () ->
                client.putObject(
                    request ->
                        request
                            .bucket(bucket)
                            .key(prefix + name)
                            .contentMD5(Md5Utils.md5AsBase64(content))
                            .overrideConfiguration(
                                options -> options.apiCallAttemptTimeout(UPLOAD_TIMEOUT)),
                    RequestBody.fromBytes(content)));
  }

  @Override
  public byte[] readObject(String name) throws IOException {
    return sendRequest(
        name,
        () ->
            client
                .getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name))
                .asByteArrayUnsafe());
  }

  @Override
  public boolean containsObject(String name) throws IOException {
    return listObjects(name, "").contains(name);
  }

  @Override
  public List<String> listObjects(String directory, String afterFileName) throws IOException {
    return sendRequest(
        directory,
        () ->
            client
                .listObjectsV2Paginator(
                    request ->
                        request
                            .bucket(bucket)
                            .prefix(prefix + directory)
                            .startAfter(
                                afterFileName.isEmpty()
                                    ? null
                                    : prefix + directory + afterFileName))
                .contents()
                .stream()
                .map(object -> object.key().substring(prefix.length()))
                // Some tools store an object for each directory.
                .filter(name -> !name.endsWith("/"))
                .sorted()
                .toList());
  }

  @Override
  public void deleteObject(String name) throws IOException {
    var _ =
        sendRequest(
            name, () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
  }

  private static <T> T sendRequest(String name, Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(name);
    } catch (SdkException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
