package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.backup.repository.AccessRunner;
import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobRecord;
import dev.muro.simenv.SimulatedNode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two clusters share a location. Random pairs of commands overlap, while the owners of jobs pause
 * and resume after their successors. Each listed time must have its cluster's rows.
 */
class BackupCommandPairTest {
  private static final int PAIR_COUNT = 12;
  private static final Duration STEP = Duration.ofMillis(20);

  /** A time that a command has reported as saved. */
  private record SavedTime(ArchivedCluster source, Instant time) {}

  private final List<CompletableFuture<?>> commands = new ArrayList<>();
  private final List<SavedTime> savedTimes = new ArrayList<>();
  private List<ArchivedCluster> clusters = List.of();
  private int expiryCount;
  private Random random;
  private BackupLocation location;

  @TempDir Path directory;

  static LongStream listSeeds() {
    return SchemaSimulationTest.listSeeds().limit(Long.getLong("muro.sim.seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyListedTimeStaysRestorable(long seed) {
    random = new Random(seed);
    location = new BackupLocation(directory.toString(), Map.of());
    clusters = List.of(new ArchivedCluster(seed, 1), new ArchivedCluster(~seed, 2));
    for (ArchivedCluster archived : clusters) {
      archived.createTable();
      archived.takeSnapshot(location);
    }
    clusters.getFirst().startArchive(location);

    for (int pairIndex = 0; pairIndex < PAIR_COUNT; pairIndex++) {
      startCommand();
      runClusters(Duration.ofMillis(random.nextInt(1500)));
      runCommand();
      runClusters(Duration.ofSeconds(1 + random.nextInt(6)));
      checkLocation();
    }

    runClusters(Duration.ofSeconds(60));
    assertThat(commands).allMatch(CompletableFuture::isDone);
    checkLocation();
    for (ArchivedCluster archived : clusters) {
      if (listUnfinishedJobs(archived).stream().anyMatch(job -> job.kind().equals("archive"))) {
        assertThat(archived.isArchiveHealthy()).as("%s", archived.describeArchive()).isTrue();
        assertThat(archived.checkRestore(location.withSourceCluster(archived.getClusterId()), null))
            .isAfter(archived.getTime().minusSeconds(10));
      }
    }
  }

  /** Starts a command of a cluster, which continues as the clusters run. */
  private void startCommand() {
    ArchivedCluster archived = clusters.get(random.nextInt(clusters.size()));
    SqlNode gateway = pickNode(archived);
    SavedTime start = new SavedTime(archived, archived.getTime());
    boolean isContinuous = random.nextInt(3) == 0;
    commands.add(
        archived
            .startCommand(
                gateway,
                backups -> {
                  if (isContinuous) {
                    backups.startArchive(location, Set.of());
                  } else {
                    backups.takeSnapshot(location, Set.of());
                  }
                })
            .thenRun(() -> savedTimes.add(start)));
    if (random.nextBoolean()) {
      runClusters(Duration.ofMillis(random.nextInt(1000)));
      pauseNode(archived, gateway);
    }
  }

  private void runCommand() {
    ArchivedCluster archived = clusters.get(random.nextInt(clusters.size()));
    switch (random.nextInt(5)) {
      case 0 -> startCommand();
      case 1 ->
          commands.add(
              pickNode(archived)
                  .submitTask(
                      node -> {
                        node.getData().jobs().listJobs().stream()
                            .filter(job -> !job.state().isFinished())
                            .forEach(job -> node.getData().jobs().cancelJob(job.id()));
                        return true;
                      }));
      case 2 -> {
        try (BackupRepository repository = new BackupRepository(location, new SlowRunner(false))) {
          repository.verifyFiles();
        }
      }
      default -> expireBackups(new SlowRunner(true));
    }
  }

  private void expireBackups(AccessRunner runner) {
    Instant time = clusters.getFirst().getTime().minusSeconds(random.nextInt(20));
    List<SavedTime> keptTimes = new ArrayList<>();
    try (BackupRepository repository = new BackupRepository(location)) {
      for (ArchivedCluster archived : clusters) {
        repository.readIndex().selectCluster(archived.getClusterId()).listChains().stream()
            .filter(chain -> !chain.getLast().getTime().isBefore(time))
            .map(chain -> chain.snapshot().getTime())
            .forEach(
                first ->
                    keptTimes.add(new SavedTime(archived, first.isAfter(time) ? first : time)));
      }
    }
    int ownExpiryCount = ++expiryCount;
    try (BackupRepository repository = new BackupRepository(location, runner)) {
      repository.expireBackups(
          TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time)), Set.of());
    } catch (MuroException e) {
      assertThat(e.getSqlState())
          .as(e.getMessage())
          .isIn(SqlState.OBJECT_IN_USE, SqlState.IO_ERROR);
    }
    // An overlapping expiry may have had a later time.
    if (expiryCount == ownExpiryCount) {
      keptTimes.forEach(
          kept ->
              kept.source()
                  .checkRestore(
                      location.withSourceCluster(kept.source().getClusterId()), kept.time()));
    }
  }

  /** Lets the clusters and other commands run between the accesses of a command. */
  private final class SlowRunner implements AccessRunner {
    private final boolean canCrash;
    private boolean hasCrashed;

    SlowRunner(boolean canCrash) {
      this.canCrash = canCrash;
    }

    @Override
    public <T> T runAccess(BackupLocation target, Duration timeout, Supplier<T> access) {
      int choice = random.nextInt(200);
      hasCrashed |= canCrash && choice == 0;
      if (hasCrashed) {
        throw new MuroException(SqlState.IO_ERROR, "the command was killed");
      }
      if (choice < 3) {
        expireBackups(AccessRunner.DIRECT);
      } else if (choice < 6) {
        startCommand();
        runClusters(Duration.ofSeconds(2));
      } else if (choice < 40) {
        runClusters(STEP.multipliedBy(5));
      }
      return access.get();
    }
  }

  private SqlNode pickNode(ArchivedCluster archived) {
    SqlCluster cluster = archived.getCluster();
    List<SqlNode> nodes =
        cluster.listRunningNodes().stream()
            .filter(node -> !cluster.getSimulation().getNode(node.getId()).isPaused())
            .toList();
    return nodes.get(random.nextInt(nodes.size()));
  }

  private void pauseNode(ArchivedCluster archived, SqlNode node) {
    var simulation = archived.getCluster().getSimulation();
    if (simulation.getNodes().stream().noneMatch(SimulatedNode::isPaused)) {
      SimulatedNode machine = simulation.getNode(node.getId());
      machine.pause();
      simulation.schedule(Duration.ofSeconds(10 + random.nextInt(15)), machine::resume);
    }
  }

  /** Always advances the cluster whose time is behind, and inserts a row about once a second. */
  private void runClusters(Duration duration) {
    Instant end = clusters.getFirst().getTime().plus(duration);
    while (true) {
      ArchivedCluster archived =
          clusters.getFirst().getTime().isBefore(clusters.getLast().getTime())
              ? clusters.getFirst()
              : clusters.getLast();
      if (!archived.getTime().isBefore(end)) {
        return;
      }
      if (random.nextInt(50) == 0) {
        var _ = archived.startInsertion(pickNode(archived));
      }
      archived.getCluster().getSimulation().runFor(STEP);
    }
  }

  private void checkLocation() {
    try (BackupRepository repository = new BackupRepository(location)) {
      repository.verifyFiles();
    }
    clusters.forEach(archived -> archived.checkListedTimes(location));
    for (SavedTime saved : savedTimes) {
      ArchivedCluster source = saved.source();
      assertThat(source.checkRestore(location.withSourceCluster(source.getClusterId()), null))
          .isAfter(saved.time().minusMillis(500));
    }
    savedTimes.clear();
    for (ArchivedCluster archived : clusters) {
      archived.checkRestore(location.withSourceCluster(archived.getClusterId()), null);
    }
  }

  private static List<JobRecord> listUnfinishedJobs(ArchivedCluster archived) {
    return archived.runTask(node -> node.getData().jobs().listJobs()).stream()
        .filter(job -> !job.state().isFinished())
        .toList();
  }
}
