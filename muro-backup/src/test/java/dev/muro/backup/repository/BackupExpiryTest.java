package dev.muro.backup.repository;

import static dev.muro.backup.repository.BackupRepositoryTest.assertFailure;
import static dev.muro.backup.repository.BackupRepositoryTest.writeFile;
import static dev.muro.backup.repository.BackupRepositoryTest.writeManifest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupExpiryTest {
  @TempDir Path directory;

  /** Runs {@code action} before the access with the index {@code accessIndex}. */
  private static final class Interruption implements AccessRunner {
    private final Runnable action;
    private int remainingCount;

    Interruption(int accessIndex, Runnable action) {
      this.action = action;
      remainingCount = accessIndex;
    }

    @Override
    public <T> T runAccess(BackupLocation location, Duration timeout, Supplier<T> access) {
      if (remainingCount-- == 0) {
        action.run();
      }
      return access.get();
    }

    boolean hasRun() {
      return remainingCount < 0;
    }
  }

  private BackupLocation getLocation(String name) {
    return new BackupLocation(directory.resolve(name).toString(), Map.of());
  }

  private BackupRepository createBackups(String name) {
    BackupRepository repository = new BackupRepository(getLocation(name));
    repository.createLocation();
    writeManifest(repository, 1, 0, 10, "shared", "old");
    writeManifest(repository, 1, 10, 15, "first");
    writeManifest(repository, 1, 15, 25, "second");
    writeManifest(repository, 1, 0, 20, "shared", "new");
    return repository;
  }

  /** Takes a snapshot that has a file of the expiring one again. */
  private static void takeSnapshot(BackupRepository repository) {
    SnapshotLock lock = new SnapshotLock(1, 1, 30);
    repository.acquireLock(lock);
    writeManifest(repository, 1, 0, lock.timestamp(), "old", "newest");
    repository.releaseLock(lock);
  }

  private static void tryExpiry(BackupRepository repository) {
    try {
      repository.expireBackups(99, Set.of());
    } catch (MuroException e) {
      assertThat(e.getSqlState()).as(e.getMessage()).isEqualTo(SqlState.OBJECT_IN_USE);
    }
  }

  /**
   * Runs {@code inner} before each access of {@code outer} in turn. One of them adds a snapshot.
   */
  private void checkEachInterleaving(
      Consumer<BackupRepository> outer, Consumer<BackupRepository> inner) {
    for (int accessIndex = 0; ; accessIndex++) {
      String name = "location" + accessIndex;
      BackupRepository repository = createBackups(name);
      Interruption interruption = new Interruption(accessIndex, () -> inner.accept(repository));
      outer.accept(new BackupRepository(getLocation(name), interruption));
      if (!interruption.hasRun()) {
        return;
      }
      repository.verifyFiles();
      assertThat(repository.listSnapshots().getLast().timestamp()).isEqualTo(30);
      repository.expireBackups(99, Set.of());
      assertThat(repository.verifyFiles()).isEqualTo(2);
      assertThat(directory.resolve(name).resolve("data").toFile().list()).hasSize(2);
      assertThat(directory.resolve(name).resolve("versions")).isEmptyDirectory();
    }
  }

  /** A full S3 server refuses even an empty object, until others are deleted. */
  @Test
  @ExpectedFailure(bug = "expiry-needs-space-on-s3", message = "the location is full")
  void expiryFreesALocationThatRefusesEveryNewObject() {
    BackupRepository repository = createBackups("full");
    long maxFileCount = listFiles().size();
    AccessRunner quota =
        new AccessRunner() {
          @Override
          public <T> T runAccess(BackupLocation location, Duration timeout, Supplier<T> access) {
            List<Path> earlierFiles = listFiles();
            T result = access.get();
            if (listFiles().size() > maxFileCount) {
              listFiles().stream()
                  .filter(file -> !earlierFiles.contains(file))
                  .forEach(file -> assertThat(file.toFile().delete()).isTrue());
              throw new MuroException(SqlState.IO_ERROR, "the location is full");
            }
            return result;
          }
        };

    new BackupRepository(getLocation("full"), quota).expireBackups(99, Set.of());

    assertThat(repository.listSnapshots()).hasSize(1);
  }

  private List<Path> listFiles() {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void pausedExpiryKeepsLaterSnapshot() {
    checkEachInterleaving(BackupExpiryTest::tryExpiry, BackupExpiryTest::takeSnapshot);
  }

  @Test
  void pausedExpiryKeepsSnapshotBetweenOtherExpiries() {
    checkEachInterleaving(
        BackupExpiryTest::tryExpiry,
        repository -> {
          tryExpiry(repository);
          takeSnapshot(repository);
          tryExpiry(repository);
        });
  }

  @Test
  void pausedSnapshotSurvivesExpiry() {
    checkEachInterleaving(BackupExpiryTest::takeSnapshot, BackupExpiryTest::tryExpiry);
  }

  @Test
  void pausedVerificationIgnoresExpiredBackups() {
    checkEachInterleaving(
        BackupRepository::verifyFiles,
        repository -> {
          takeSnapshot(repository);
          tryExpiry(repository);
        });
  }

  @Test
  void eachClusterKeepsItsTimesUntilItIsRetired() {
    BackupRepository repository = createBackups("shared");
    writeManifest(repository, 2, 0, 40, "drill");
    DataFile unfinishedRound = writeFile(repository, "third", 35);

    assertThat(repository.expireBackups(99, Set.of())).isOne();
    repository.writeManifest(
        new Manifest(1, 25, 35, List.of(unfinishedRound), List.of(), List.of(), Map.of()));
    assertThat(repository.verifyFiles()).isEqualTo(5);
    assertThat(repository.expireBackups(40, Set.of(2L))).isZero();
    assertFailure("22023", () -> repository.expireBackups(99, Set.of(1L, 2L)));
    assertFailure("22023", () -> repository.expireBackups(99, Set.of(3L)));
    assertThat(repository.expireBackups(99, Set.of(2L))).isOne();
    assertThat(repository.verifyFiles()).isEqualTo(4);
  }

  @Test
  void damagedSnapshotDoesNotReplaceIntactOne() throws IOException {
    BackupRepository repository = createBackups("damaged");
    Files.writeString(
        directory.resolve("damaged").resolve(writeFile(repository, "new", 0).name()), "damage");

    assertFailure("XX001", () -> repository.expireBackups(99, Set.of()));
    assertThat(repository.listSnapshots()).hasSize(2);
  }

  @Test
  void laterSnapshotWithoutItsFileDoesNotBlockExpiry() throws IOException {
    BackupRepository repository = createBackups("incomplete");
    writeManifest(repository, 1, 0, 30, "lost");
    Files.delete(directory.resolve("incomplete").resolve(writeFile(repository, "lost", 0).name()));

    assertThat(repository.expireBackups(22, Set.of())).isOne();
  }

  @Test
  void lateManifestOfFormerOwnerIsExpired() {
    BackupRepository repository = createBackups("late");
    repository.expireBackups(99, Set.of());

    writeManifest(repository, 1, 0, 10);
    writeManifest(repository, 1, 12, 14);

    assertThat(repository.listChains()).hasSize(1);
    assertThat(repository.verifyFiles()).isEqualTo(3);
  }

  @Test
  void expiryWithoutMarkerExcludesSnapshots() throws IOException {
    BackupRepository repository = createBackups("exclusive");
    Files.createFile(directory.resolve("exclusive").resolve(BackupExpiry.EXCLUSIVE_LOCK));

    assertFailure("55006", () -> takeSnapshot(repository));
  }

  @Test
  void expiryDeletesOnlyOldPartialFiles() throws IOException {
    BackupRepository repository = createBackups("partial");
    Path recent = Files.createFile(directory.resolve("partial/partial1.tmp"));
    Path old = Files.createFile(directory.resolve("partial/partial2.tmp"));
    Files.setLastModifiedTime(old, FileTime.fromMillis(1000));

    repository.expireBackups(0, Set.of());

    assertThat(recent).exists();
    assertThat(old).doesNotExist();
  }
}
