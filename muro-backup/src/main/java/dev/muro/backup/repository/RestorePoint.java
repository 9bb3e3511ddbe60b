package dev.muro.backup.repository;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state that a restore asks for: that of {@code chain} at {@code timestamp}. */
public record RestorePoint(RestoreChain chain, long timestamp) {
  /** The resolution of a {@code timestamptz}, in which a time passes through SQL. */
  private static final long SQL_RESOLUTION_NANOS = 1000;

  // A round of changes takes about 3 s.
  private static final long MIN_JUMP_NANOS = Duration.ofSeconds(6).toNanos();
  private static final long MAX_STANDSTILL_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * Returns the state at {@code time}, or the newest one if that is null. Fails with 22023 if none
   * or several clusters can be meant, and with XX001 if the newest state has lost a manifest.
   */
  public static RestorePoint choosePoint(BackupIndex index, @Nullable Instant time) {
    List<RestoreChain> chains = index.listChains();
    long timestamp = time == null ? findNewestTimestamp(index, chains) : roundTime(chains, time);
    RestoreChain chain = RestoreChain.chooseChain(chains, timestamp);
    checkClocks(index.selectCluster(chain.snapshot().clusterId()).changes(), timestamp);
    List<RestoreChain> ownChains = index.selectCluster(chain.snapshot().clusterId()).listChains();
    for (long clusterId : index.listClusterIds()) {
      List<RestoreChain> otherChains = index.selectCluster(clusterId).listChains();
      if (clusterId != chain.snapshot().clusterId()
          && !otherChains.isEmpty()
          && isAlternative(otherChains, ownChains, timestamp, time == null)) {
        throw createAmbiguityError(chain.snapshot().clusterId(), clusterId);
      }
    }
    return new RestorePoint(chain, timestamp);
  }

  /**
   * Timestamps follow wall clocks that jump ahead, and stand still once those are set back. Later
   * commits then have timestamps above their wall times, which lie in the round of the jump.
   */
  private static void checkClocks(List<ManifestName> changes, long timestamp) {
    for (ManifestName jump : changes) {
      long jumpNanos = jump.timestamp() - jump.afterTimestamp();
      if (jump.afterTimestamp() < timestamp
          && timestamp < jump.timestamp()
          && jumpNanos > MIN_JUMP_NANOS
          && changes.stream()
              .anyMatch(
                  later ->
                      later.afterTimestamp() >= jump.timestamp()
                          && later.timestamp() - jump.timestamp() < jumpNanos
                          && later.timestamp() - later.afterTimestamp() < MAX_STANDSTILL_NANOS)) {
        throw new MuroException(
            SqlState.INVALID_PARAMETER_VALUE,
            "the cluster's clocks were ahead, so its state between %s and %s is unknown; name a time outside those"
                .formatted(Instant.EPOCH.plusNanos(jump.afterTimestamp()), jump.getTime()));
      }
    }
  }

  private static long findNewestTimestamp(BackupIndex index, List<RestoreChain> chains) {
    long timestamp = findLastTimestamp(chains);
    for (BackupIndex.Gap gap : index.listGaps()) {
      if (gap.evidence().timestamp() > timestamp) {
        throw new MuroException(
            SqlState.DATA_CORRUPTED,
            "the newest state cannot be restored, since %s; name a time that \"muro backups list\" prints"
                .formatted(gap.description()));
      }
    }
    return timestamp;
  }

  private static long findLastTimestamp(List<RestoreChain> chains) {
    return chains.stream().mapToLong(chain -> chain.getLast().timestamp()).max().orElse(0);
  }

  /** Returns the listed time that SQL has rounded to {@code time}, or else {@code time}. */
  private static long roundTime(List<RestoreChain> chains, Instant time) {
    long timestamp =
        Math.max(0, TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time)));
    return chains.stream()
        .flatMap(chain -> Stream.of(chain.snapshot().timestamp(), chain.getLast().timestamp()))
        .filter(listed -> Math.abs(listed - timestamp) < SQL_RESOLUTION_NANOS)
        .min(Comparator.comparingLong(listed -> Math.abs(listed - timestamp)))
        .orElse(timestamp);
  }

  /**
   * Returns whether the restore can also mean the cluster of {@code otherChains}. It cannot if one
   * cluster has succeeded the other, or if it names a time after that cluster's plain snapshots.
   */
  private static boolean isAlternative(
      List<RestoreChain> otherChains,
      List<RestoreChain> ownChains,
      long timestamp,
      boolean isNewest) {
    long lastTimestamp = findLastTimestamp(otherChains);
    return otherChains.getFirst().snapshot().timestamp() <= timestamp
        && lastTimestamp >= ownChains.getFirst().snapshot().timestamp()
        && (isNewest
            || lastTimestamp >= timestamp
            || otherChains.stream().anyMatch(chain -> !chain.changes().isEmpty()));
  }

  public static MuroException createAmbiguityError(long clusterId, long otherClusterId) {
    return new MuroException(
        SqlState.INVALID_PARAMETER_VALUE,
        "the location has backups of the clusters %016x and %016x; choose one with muro restore --source-cluster"
            .formatted(clusterId, otherClusterId));
  }

  public long getClusterId() {
    return chain.snapshot().clusterId();
  }
}
