package dev.muro.txn.server.read;

import dev.muro.common.WorkClass;
import dev.muro.storage.Store;
import dev.muro.storage.StoreView;
import dev.muro.storage.mvcc.DeletedRuns;
import dev.muro.storage.mvcc.HistoryLimitingReader;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.SnapshotMode;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.commit.DecidedWrites;
import java.util.List;
import java.util.function.BiConsumer;

/** Reads the store at a timestamp that is already closed: small reads inline, others offloaded. */
final class SnapshotExecutor {
  /** The inline limits keep one request below about half a millisecond of the node loop. */
  static final int MAX_INLINE_READ_COUNT = 64;

  static final int MAX_INLINE_SCAN_BYTES = 32 << 10;

  /** The limit on the scanned rows in one answer. */
  private static final int MAX_SCAN_BYTES = 8 << 20;

  private final GroupContext group;

  SnapshotExecutor(GroupContext group) {
    this.group = group;
  }

  static boolean isBulkScan(ReadRequest read) {
    return read instanceof ReadRequest.Scan scan && scan.rowKeySpaceId() == ReadRequest.Scan.BULK;
  }

  /**
   * Answers {@code call} with the rows at {@code timestamp}, or runs {@code onUncertain} if {@code
   * mode} checks for newer versions and there is one.
   *
   * @param overrides see {@link DecidedWrites}
   */
  void executeReads(
      Request.SnapshotRead request,
      SnapshotMode mode,
      long timestamp,
      List<Write> overrides,
      Call call,
      Runnable onUncertain) {
    boolean checked = mode == SnapshotMode.CHECK || mode == SnapshotMode.CHECK_AND_SETTLE;
    if (timestamp < group.getLimits().collectionThreshold()) {
      if (checked) {
        onUncertain.run();
      } else {
        call.sendReply(new Response.SnapshotTooOld());
      }
      return;
    }
    BiConsumer<VersionReader, List<ReadResult>> finish =
        (reader, results) -> {
          if (reader.isOversized()) {
            call.sendReply(VersionReader.OVERSIZED);
          } else if (checked && reader.getNewestTimestamp() > timestamp) {
            onUncertain.run();
          } else {
            call.sendReply(
                new Response.SnapshotRows(
                    timestamp, DecidedWrites.overlayResults(request.reads(), results, overrides)));
          }
        };
    Store store = group.replica().getStore();
    List<ReadRequest> reads = request.reads();
    boolean isLargeScan = !reads.isEmpty() && isBulkScan(reads.getFirst());
    if (!isLargeScan && reads.size() <= MAX_INLINE_READ_COUNT) {
      VersionReader reader =
          new VersionReader(
                  new HistoryLimitingReader(store.getMemoryReader()),
                  timestamp,
                  MAX_INLINE_SCAN_BYTES)
              .skipDeletedRuns(store.getDeletedRuns().takeSnapshot());
      List<ReadResult> results = reader.tryReadAll(reads);
      if (results != null) {
        finish.accept(reader, results);
        return;
      }
      isLargeScan = reader.isTruncated();
    }
    DeletedRuns.Snapshot deletedRuns = store.getDeletedRuns().takeSnapshot();
    StoreView view = isLargeScan ? store.openScanView() : store.openView();
    VersionReader reader =
        new VersionReader(view, timestamp, MAX_SCAN_BYTES).skipDeletedRuns(deletedRuns);
    group
        .node()
        .offloadRead(
            WorkClass.READ,
            view,
            () -> reader.readAll(reads),
            results -> {
              if (results == null) {
                call.sendReply(group.createNotLeader());
              } else {
                finish.accept(reader, results);
              }
            });
  }
}
