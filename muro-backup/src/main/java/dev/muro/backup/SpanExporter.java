package dev.muro.backup;

import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.storage.StoreView;
import dev.muro.storage.mvcc.ChangeScan;
import dev.muro.storage.mvcc.KeyVersion;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.storage.mvcc.VersionCursor;
import dev.muro.storage.segment.SealedRange;
import dev.muro.storage.segment.SegmentFile;
import dev.muro.txn.api.ChangeView;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.LocalView;
import dev.muro.txn.api.SnapshotTooOldException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs one {@link BackupTask.Export}. */
final class SpanExporter {
  private static final long STEP_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MIN_FILE_BYTES = 1 << 20;
  private static final int MEAN_CUT_DISTANCE_BYTES = 3 << 20;
  private static final int MAX_FILE_BYTES = 12 << 20;

  /** A task holds about three copies of a file. A larger segment has a huge value, and is read. */
  private static final int MAX_SEGMENT_BYTES = 2 * MAX_FILE_BYTES;

  private static final int KEYS_PER_CHARGE = 4096;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final BackupContext context;
  private final BackupRepository repository;
  private final BackupTask.Export task;

  private final long endNanos;
  private final List<DataFile> files = new ArrayList<>();
  private final BytesWriter content = new BytesWriter();
  private Bytes firstKey = Bytes.EMPTY;
  private Bytes lastKey = Bytes.EMPTY;
  private long workStartNanos;
  private long scannedKeyCount;

  SpanExporter(BackupContext context, BackupRepository repository, BackupTask.Export task) {
    this.context = context;
    this.repository = repository;
    this.task = task;

    endNanos = context.getNowNanos() + STEP_NANOS;
  }

  BackupTask.Result exportSpans() {

    List<Span> exportedSpans = new ArrayList<>();
    try (KvSnapshot snapshot = context.openSnapshot(task.timestamp())) {
      snapshot.prepareLocalViews(task.spans());
      for (Span span : task.spans()) {
        if (exportedSpans.isEmpty() || context.getNowNanos() < endNanos) {
          Bytes end =
              task.afterTimestamp() == 0 ? exportValues(snapshot, span) : exportChanges(span);
          if (!end.equals(span.start())) {
            exportedSpans.add(new Span(span.start(), end));
          }
        }
      }
    } catch (SnapshotTooOldException | ExportScheduler.VersionsCollectedException _) {
      return new BackupTask.Result(List.of(), List.of(), true);
    }
    finishFile();
    return new BackupTask.Result(files, exportedSpans, false);
  }

  /** Returns the end of the exported prefix of {@code span}. */
  private Bytes exportValues(KvSnapshot snapshot, Span span) {
    if (!(Futures.await(snapshot.openLocalView(span, span.start()))
        instanceof LocalView.Open(Span ownedSpan, StoreView view))) {
      return span.start();
    }
    try (view) {
      workStartNanos = context.getNowNanos();
      Bytes end = ownedSpan.start();
      do {
        end = exportFirstKeys(view, new Span(end, ownedSpan.end()));
      } while (!end.equals(ownedSpan.end()) && !mayEndStep());
      finishFile();
      return end;
    }
  }

  /** Returns the end of the exported prefix of {@code span}. */
  private Bytes exportChanges(Span span) {
    List<Span> spans = List.of(span);
    return switch (Futures.await(
        context.changes().openChanges(spans, task.afterTimestamp(), task.timestamp()))) {
      case ChangeView.Absent _ -> span.start();
      case ChangeView.Collected _ -> throw new ExportScheduler.VersionsCollectedException();
      case ChangeView.Open(StoreView view, var changedKeys) -> {
        try (view) {
          if (changedKeys == null) {
            yield scanChanges(view, span);
          }
          changedKeys
              .listKeys(spans)
              .forEach(changed -> addChanges(view, changed.key(), changed.firstTimestamp() - 1));
          yield span.end();
        }
      }
    };
  }

  private Bytes scanChanges(StoreView view, Span span) {
    workStartNanos = context.getNowNanos();
    return ChangeScan.scanSpan(
        view,
        span,
        task.afterTimestamp(),
        changedKey -> {
          int fileCount = files.size();
          if (changedKey != null) {
            addChanges(view, changedKey, task.afterTimestamp());
          }
          return continuesAfterKey(fileCount);
        });
  }

  /** Accounts for a scanned key, before which the step had {@code previousFileCount} files. */
  private boolean continuesAfterKey(int previousFileCount) {
    if (++scannedKeyCount % KEYS_PER_CHARGE != 0 && files.size() == previousFileCount) {
      return true;
    }
    chargeWork();
    return !mayEndStep();
  }

  /** A snapshot's step ends only between files, so that the next snapshot cuts the same ones. */
  private boolean mayEndStep() {
    return workStartNanos > endNanos && (task.afterTimestamp() > 0 || content.size() == 0);
  }

  /**
   * Exports the keys of {@code span} before its first segment, or else those of that segment, and
   * returns their end. A snapshot stores an unchanged segment as it is.
   */
  private Bytes exportFirstKeys(StoreView view, Span span) {
    SealedRange sealed = view.findSealedRange(VersionCodec.getNewestRange(span));
    if (sealed == null) {
      return scanKeys(view, span);
    }
    Bytes start = VersionCodec.decodeNewestKey(sealed.range().start());
    Bytes end = VersionCodec.decodeNewestKey(sealed.range().end());
    SegmentFile segment = sealed.file();
    if (!start.equals(span.start())) {
      return scanKeys(view, new Span(span.start(), start));
    }
    if (!canCopySegment(sealed, task.timestamp())) {
      return scanKeys(view, new Span(start, end));
    }
    finishFile();
    files.add(repository.writeSegment(segment));
    chargeWork();
    return end;
  }

  /** Returns whether the file of {@code sealed} has exactly its values at {@code timestamp}. */
  static boolean canCopySegment(SealedRange sealed, long timestamp) {
    return sealed.isWholeFile()
        && sealed.file().getNewestTimestamp() <= timestamp
        && sealed.file().getSizeBytes() <= MAX_SEGMENT_BYTES;
  }

  /** Returns the end of {@code span}, or an earlier key at the end of the step. */
  private Bytes scanKeys(StoreView view, Span span) {
    try (VersionCursor cursor = new VersionCursor(view, span, task.timestamp())) {
      while (cursor.next()) {
        int fileCount = files.size();
        BytesReader value = cursor.openValue();
        if (value != null) {
          addVersion(new KeyVersion(cursor.copyKey(), 0, value.readRaw(value.remaining())));
        }
        if (!continuesAfterKey(fileCount)) {
          return cursor.copyKey().successor();
        }
      }
    }
    return span.end();
  }

  private void chargeWork() {
    context.chargeWork(context.getNowNanos() - workStartNanos);
    workStartNanos = context.getNowNanos();
  }

  private void addChanges(StoreView view, Bytes key, long afterTimestamp) {
    KeyVersion.listVersions(view, key, afterTimestamp, task.timestamp()).forEach(this::addVersion);
  }

  /**
   * A file ends after a key whose hash selects it, so a changed row changes only the files around
   * it.
   */
  private void addVersion(KeyVersion version) {
    int previousSize = content.size();
    firstKey = previousSize == 0 ? version.key() : firstKey;
    lastKey = version.key();
    DataFile.writeVersion(content, version);
    long hash = (Arrays.hashCode(lastKey.unwrap()) * HASH_MULTIPLIER) >>> Integer.SIZE;
    if (content.size() >= MAX_FILE_BYTES
        || (content.size() >= MIN_FILE_BYTES
            && hash % MEAN_CUT_DISTANCE_BYTES < content.size() - previousSize)) {
      finishFile();
    }
  }

  private void finishFile() {
    if (content.size() > 0) {
      String name =
          task.afterTimestamp() == 0
              ? repository.writeSharedObject(content.toBytes())
              : repository.writeVersions(content.toBytes(), task.timestamp());
      files.add(new DataFile(name, new Span(firstKey, lastKey.successor()), content.size()));
      content.clear();
    }
  }
}
