package dev.muro.backup;

import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import dev.muro.backup.repository.ManifestName;
import dev.muro.backup.repository.RestoreChain;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks, in passes between an archive's rounds, that the location has every object that a restore
 * of the newest time needs. Each pass reads the manifests, and the next data files that {@link
 * #READ_BYTES_PER_SECOND} allows. Methods block.
 */
final class ArchiveAudit {
  private static final Duration MIN_PASS_INTERVAL = Duration.ofSeconds(10);
  private static final Duration STEP_DURATION = Duration.ofMillis(200);

  /** About 11 GB a day before compression, since a download from S3 can cost money. */
  private static final long READ_BYTES_PER_SECOND = 128 << 10;

  /** The newest time cannot be restored, so the archive needs a new snapshot. */
  static final class BrokenChainException extends MuroException {
    private final long snapshotTimestamp;

    BrokenChainException(String reason, long snapshotTimestamp) {
      super(SqlState.DATA_CORRUPTED, "the archive takes a new snapshot, since " + reason);
      this.snapshotTimestamp = snapshotTimestamp;
    }

    /** Returns that of the cluster's newest snapshot, or 0 if it has none. */
    long getSnapshotTimestamp() {
      return snapshotTimestamp;
    }
  }

  private final BackupContext node;
  private final BackupRepository repository;
  private final Queue<ManifestName> pendingManifests = new ArrayDeque<>();
  private final Queue<DataFile> pendingFiles = new ArrayDeque<>();
  private @Nullable ManifestName lastManifest;
  private long snapshotTimestamp;
  private long passStartNanos;

  /** The index in this pass of the first of {@link #pendingFiles}. */
  private long fileIndex;

  /** The files before this index have been read. */
  private long unreadFileIndex;

  /** When the rate of reads allows the next one. */
  private long nextReadNanos;

  ArchiveAudit(BackupContext node, BackupRepository repository) {
    this.node = node;
    this.repository = repository;
    nextReadNanos = node.getNowNanos();
  }

  /** Fails unless a round can continue the chain that ends at {@code archivedTimestamp}. */
  void checkLastManifest(long archivedTimestamp) {
    if (lastManifest == null || !repository.containsManifest(lastManifest)) {
      startPass(archivedTimestamp);
    }
  }

  /** Makes the new {@code manifest} the end of the chain. */
  void appendManifest(ManifestName manifest) {
    if (lastManifest != null && lastManifest.timestamp() < manifest.timestamp()) {
      repository.deleteReceipt(lastManifest);
    }
    lastManifest = manifest;
  }

  /** Checks further objects for about {@link #STEP_DURATION}. */
  void continuePass(long archivedTimestamp) {
    if (isPassComplete() && node.getNowNanos() - passStartNanos >= MIN_PASS_INTERVAL.toNanos()) {
      startPass(archivedTimestamp);
    }
    long endNanos = node.getNowNanos() + STEP_DURATION.toNanos();
    try {
      while (!isPassComplete() && node.getNowNanos() < endNanos) {
        checkNextObject();
      }
    } catch (MuroException e) {
      if (e.getSqlState() != SqlState.DATA_CORRUPTED
          && e.getSqlState() != SqlState.INVALID_PASSWORD) {
        throw e;
      }
      // A newer snapshot does not need the object, and lets an expiry delete it.
      long checkedTimestamp = snapshotTimestamp;
      startPass(archivedTimestamp);
      if (snapshotTimestamp == checkedTimestamp) {
        throw createError(e.getMessage(), snapshotTimestamp);
      }
    }
  }

  private boolean isPassComplete() {
    return pendingManifests.isEmpty() && pendingFiles.isEmpty();
  }

  private void checkNextObject() {
    if (pendingFiles.isEmpty()) {
      pendingFiles.addAll(
          repository.listFiles(repository.readManifest(pendingManifests.element())));
      pendingManifests.remove();
    } else {
      checkFile(pendingFiles.element());
      pendingFiles.remove();
      fileIndex++;
    }
    if (isPassComplete() && unreadFileIndex >= fileIndex) {
      unreadFileIndex = 0;
      nextReadNanos = Math.max(nextReadNanos, node.getNowNanos());
    }
  }

  private void checkFile(DataFile file) {
    if (fileIndex != unreadFileIndex || node.getNowNanos() < nextReadNanos) {
      repository.checkPresent(file);
      return;
    }
    repository.readVersions(file, _ -> {});
    unreadFileIndex++;
    nextReadNanos += TimeUnit.SECONDS.toNanos(file.byteCount()) / READ_BYTES_PER_SECOND;
  }

  private void startPass(long archivedTimestamp) {
    Optional<RestoreChain> found = repository.findNewestChain(node.getClusterId());
    if (found.isEmpty()) {
      throw createError("the location has none of cluster %016x".formatted(node.getClusterId()), 0);
    }
    RestoreChain chain = found.get();
    if (chain.getLast().timestamp() < archivedTimestamp) {
      throw createError(
          "the manifest after " + chain.getLast() + " is missing", chain.snapshot().timestamp());
    }
    fileIndex = 0;
    pendingFiles.clear();
    pendingManifests.clear();
    pendingManifests.add(chain.snapshot());
    pendingManifests.addAll(chain.changes());
    if (lastManifest == null || !repository.containsManifest(lastManifest)) {
      lastManifest = chain.getLast();
    }
    snapshotTimestamp = chain.snapshot().timestamp();
    passStartNanos = node.getNowNanos();
  }

  /** Makes the next round start a pass, whether or not the new snapshot has begun. */
  private BrokenChainException createError(String reason, long newestSnapshotTimestamp) {
    lastManifest = null;
    return new BrokenChainException(reason, newestSnapshotTimestamp);
  }
}
