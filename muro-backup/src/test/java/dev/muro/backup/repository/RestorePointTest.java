package dev.muro.backup.repository;

import static dev.muro.backup.repository.BackupRepositoryTest.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestorePointTest {
  private static ManifestName createName(long clusterId, long afterMillis, long millis) {
    return new ManifestName(millis * 1_000_000, afterMillis * 1_000_000, clusterId);
  }

  private static BackupIndex createIndex(ManifestName... names) {
    List<ManifestName> sorted =
        Stream.of(names).sorted(Comparator.comparingLong(ManifestName::timestamp)).toList();
    return new BackupIndex(
        sorted.stream().filter(ManifestName::isSnapshot).toList(),
        sorted.stream().filter(name -> !name.isSnapshot()).toList(),
        List.of());
  }

  private static long chooseCluster(BackupIndex index, long millis) {
    return RestorePoint.choosePoint(index, Instant.ofEpochMilli(millis)).getClusterId();
  }

  @Test
  void listedTimeMayBeRoundedToMicroseconds() {
    BackupIndex index = createIndex(new ManifestName(5_600, 0, 1), new ManifestName(90_400, 0, 1));

    for (long nanos : List.of(5_000L, 5_600L, 6_000L)) {
      assertThat(RestorePoint.choosePoint(index, Instant.EPOCH.plusNanos(nanos)).timestamp())
          .isEqualTo(5_600);
    }
    assertFailure("22023", () -> RestorePoint.choosePoint(index, Instant.EPOCH.plusNanos(7_000)));
  }

  @Test
  void newestTimeBehindMissingManifestIsRefused() {
    BackupIndex index =
        createIndex(createName(1, 0, 10), createName(1, 10, 20), createName(1, 30, 40));

    assertFailure("XX001", () -> RestorePoint.choosePoint(index, null));
    assertThat(chooseCluster(index, 20)).isOne();
  }

  @Test
  void changesWithoutSnapshotOfTheirClusterAreReported() {
    BackupIndex index = createIndex(createName(1, 0, 10), createName(2, 10, 20));

    assertFailure("XX001", () -> RestorePoint.choosePoint(index, null));
  }

  @Test
  void concurrentClustersMustBeNamed() {
    BackupIndex index =
        createIndex(
            createName(1, 0, 10),
            createName(1, 10, 40),
            createName(2, 0, 20),
            createName(2, 20, 50));

    assertThat(chooseCluster(index, 15)).isOne();
    assertFailure("22023", () -> chooseCluster(index, 30));
    assertFailure("22023", () -> chooseCluster(index, 45));
    assertFailure("22023", () -> RestorePoint.choosePoint(index, null));
    assertThat(chooseCluster(index.selectCluster(1), 30)).isOne();
  }

  @Test
  void succeedingClusterNeedsNoName() {
    BackupIndex index =
        createIndex(createName(1, 0, 10), createName(1, 10, 20), createName(2, 0, 30));

    assertThat(chooseCluster(index, 15)).isOne();
    assertThat(RestorePoint.choosePoint(index, null).getClusterId()).isEqualTo(2);
  }
}
