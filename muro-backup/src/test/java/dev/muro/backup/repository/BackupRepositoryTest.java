package dev.muro.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.SystemKeys;
import dev.muro.storage.mvcc.KeyVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BackupRepositoryTest {
  private static final String KEY = "0123456789abcdef0123456789abcdef";
  private static final String SECRET_TEXT = "a confidential balance";
  private static final int CATALOG_FORMAT_VERSION = 4;
  private static final SnapshotLock LOCK = new SnapshotLock(1, 1, 50);

  @TempDir Path directory;

  private BackupRepository openDirectory(Map<String, String> options) {
    BackupRepository repository =
        new BackupRepository(new BackupLocation(directory.toString(), options));
    repository.createLocation();
    return repository;
  }

  static DataFile writeFile(BackupRepository repository, String value, long changeTimestamp) {
    BytesWriter content = new BytesWriter();
    DataFile.writeVersion(
        content, new KeyVersion(Bytes.of(1), changeTimestamp, Bytes.ofUtf8(value)));
    return new DataFile(
        changeTimestamp == 0
            ? repository.writeSharedObject(content.toBytes())
            : repository.writeVersions(content.toBytes(), changeTimestamp),
        Span.ALL,
        content.size());
  }

  static void writeManifest(
      BackupRepository repository,
      long clusterId,
      long afterTimestamp,
      long timestamp,
      String... values) {
    repository.writeManifest(
        new Manifest(
            clusterId,
            afterTimestamp,
            timestamp,
            Stream.of(values)
                .map(value -> writeFile(repository, value, afterTimestamp == 0 ? 0 : timestamp))
                .toList(),
            List.of(),
            List.of(),
            Map.of()));
  }

  static void assertFailure(String expectedState, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState().getCode()).as(e.getMessage()).isEqualTo(expectedState));
  }

  private static void checkChainsAndExpiry(BackupRepository repository) {
    writeManifest(repository, 1, 0, 10, "shared", "old");
    writeManifest(repository, 1, 10, 15, "first");
    writeManifest(repository, 1, 15, 25, "second");
    writeManifest(repository, 1, 0, 20, "shared", "new");
    assertThat(repository.verifyFiles()).isEqualTo(5);
    assertThat(repository.findNewestChain(1)).contains(repository.listChains().getLast());
    repository.acquireLock(LOCK);
    assertFailure("55006", () -> repository.expireBackups(22, Set.of()));
    repository.releaseLock(LOCK);
    assertThat(repository.expireBackups(19, Set.of())).isZero();
    assertThat(repository.verifyFiles()).isEqualTo(5);
    assertThat(RestoreChain.chooseChain(repository.listChains(), 19).snapshot().timestamp())
        .isEqualTo(10);
    assertFailure("22023", () -> RestoreChain.chooseChain(repository.listChains(), 9));
    assertThat(repository.expireBackups(99, Set.of())).isOne();
    assertThat(repository.verifyFiles()).isEqualTo(3);

    writeManifest(repository, 2, 25, 30, "of another cluster");
    writeManifest(repository, 1, 30, 40, "after a gap");
    assertFailure("XX001", repository::verifyFiles);
    assertFailure("22023", () -> RestoreChain.chooseChain(repository.listChains(), 26));
    assertFailure("22023", () -> RestoreChain.chooseChain(repository.listChains(), 35));
    assertThat(RestoreChain.chooseChain(repository.listChains(), 25).changes()).hasSize(1);
  }

  @Test
  void directoryRestoresOnlyCoveredTimesAndKeepsSharedFiles() {
    checkChainsAndExpiry(openDirectory(Map.of()));
  }

  @Test
  void encryptedBackupNeedsItsKey() throws IOException {
    BackupRepository repository = openDirectory(Map.of(BackupLocation.KEY_OPTION, KEY));
    writeManifest(repository, 1, 0, 10, SECRET_TEXT);

    assertThat(
            Files.readString(
                directory.resolve(writeFile(repository, SECRET_TEXT, 0).name()),
                StandardCharsets.ISO_8859_1))
        .doesNotContain(SECRET_TEXT);
    assertThat(repository.verifyFiles()).isOne();
    assertFailure("28P01", openDirectory(Map.of())::verifyFiles);
    assertFailure(
        "28P01",
        () -> openDirectory(Map.of(BackupLocation.KEY_OPTION, KEY + "0")).acquireLock(LOCK));
  }

  @Test
  void unfinishedFirstSnapshotDeterminesTheKey() {
    openDirectory(Map.of(BackupLocation.KEY_OPTION, KEY)).acquireLock(LOCK);

    assertFailure("28P01", () -> openDirectory(Map.of()).acquireLock(new SnapshotLock(1, 2, 60)));
    assertThat(openDirectory(Map.of()).listLocks()).containsExactly(LOCK);
  }

  @Test
  void snapshotReplacesDamagedSharedFile() throws IOException {
    BackupRepository repository = openDirectory(Map.of());
    writeManifest(repository, 1, 0, 10, SECRET_TEXT);
    Files.writeString(directory.resolve(writeFile(repository, SECRET_TEXT, 0).name()), "damage");

    writeManifest(repository, 1, 0, 20, SECRET_TEXT);

    assertThat(repository.verifyFiles()).isOne();
  }

  @Test
  void everyMissingOrDamagedObjectIsReported() throws IOException {
    BackupRepository repository = openDirectory(Map.of());
    writeManifest(repository, 1, 0, 5, "plain");
    writeManifest(repository, 1, 0, 10, "first");
    writeManifest(repository, 1, 10, 15, "second");
    writeManifest(repository, 1, 15, 25, "third");
    writeManifest(repository, 1, 0, 20, "fourth");
    writeManifest(repository, 1, 25, 30);
    writeManifest(repository, 1, 0, 40, "newest");
    repository.readIndex().changes().subList(0, 2).forEach(repository::deleteReceipt);

    for (String subdirectory : List.of("snapshots", "changes", "data", "versions")) {
      try (Stream<Path> files = Files.list(directory.resolve(subdirectory))) {
        for (Path file : files.toList()) {
          byte[] original = Files.readAllBytes(file);
          Files.delete(file);
          assertFailure("XX001", repository::verifyFiles);
          Files.write(file, Arrays.copyOf(original, original.length - 1));
          assertFailure("XX001", repository::verifyFiles);
          Files.write(file, original);
        }
      }
    }
    Files.createFile(directory.resolve("changes/notes.txt"));
    assertThat(repository.verifyFiles()).isEqualTo(6);
    assertThat(repository.listForeignObjects()).containsExactly("changes/notes.txt");
  }

  @Test
  void snapshotOfUnfinishedRestoreIsReported() {
    BackupRepository repository = openDirectory(Map.of());
    StoredCatalog catalog =
        StoredCatalog.EMPTY.withCatalog(
            Catalog.EMPTY.raiseNextKeySpaceId(Catalog.RESTORING_KEY_SPACE));
    BytesWriter encoded = new BytesWriter().writeVarInt(CATALOG_FORMAT_VERSION);
    Codec.of(StoredCatalog.class).write(encoded, catalog);
    BytesWriter content = new BytesWriter();
    DataFile.writeVersion(content, new KeyVersion(SystemKeys.CATALOG, 0, encoded.toBytes()));
    DataFile file = new DataFile(repository.writeSharedObject(content.toBytes()), Span.ALL, 1);
    writeManifest(repository, 1, 0, 10, SECRET_TEXT);
    repository.writeManifest(new Manifest(1, 0, 20, List.of(file), List.of(), List.of(), Map.of()));

    assertThatThrownBy(repository::verifyFiles).hasMessageContaining("during a restore");
    assertFailure("XX001", () -> repository.expireBackups(99, Set.of()));
    assertThat(repository.listSnapshots()).hasSize(2);
  }

  @Test
  void damagedOrMissingFileIsReported() throws IOException {
    BackupRepository repository = openDirectory(Map.of());
    writeManifest(repository, 1, 0, 10, SECRET_TEXT);
    Path file = directory.resolve(writeFile(repository, SECRET_TEXT, 0).name());
    byte[] original = Files.readAllBytes(file);

    for (int index = 0; index < original.length; index++) {
      byte[] damaged = original.clone();
      damaged[index]++;
      Files.write(file, damaged);
      assertFailure("XX001", repository::verifyFiles);
      Files.write(file, Arrays.copyOf(original, index));
      assertFailure("XX001", repository::verifyFiles);
    }
    Files.delete(file);
    assertFailure("XX001", repository::verifyFiles);
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "MURO_MINIO", matches = ".+")
  void s3ServerBehavesLikeADirectory() throws Exception {
    String address;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      address = "127.0.0.1:" + socket.getLocalPort();
    }
    Files.createDirectories(directory.resolve("data/bucket"));
    ProcessBuilder builder =
        new ProcessBuilder(
                System.getenv("MURO_MINIO"),
                "server",
                "--address",
                address,
                "--certs-dir",
                directory.resolve("certificates").toString(),
                directory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                "tester",
                "MINIO_ROOT_PASSWORD",
                KEY,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    Process server = builder.start();
    Map<String, String> options =
        Map.of(
            "aws_endpoint_url",
            "http://" + address,
            "aws_access_key_id",
            "tester",
            "aws_secret_access_key",
            KEY,
            BackupLocation.KEY_OPTION,
            KEY);
    try (BackupRepository repository =
            new BackupRepository(new BackupLocation("s3://bucket/night copies/", options));
        BackupRepository missing =
            new BackupRepository(new BackupLocation("s3://missing", options))) {
      while (server.isAlive() && !isAvailable(repository)) {
        Thread.sleep(100);
      }
      checkChainsAndExpiry(repository);
      assertFailure("58030", missing::listSnapshots);
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private static boolean isAvailable(BackupRepository repository) {
    try {
      return repository.listSnapshots().isEmpty();
    } catch (MuroException _) {
      return false;
    }
  }
}
