package dev.muro.txn.gateway;

import dev.muro.common.GroupId;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.SnapshotRestartException;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.SnapshotMode;
import dev.muro.txn.routing.CallOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A fresh snapshot that spends no round on its timestamp. A read is fresh if its keys have no
 * version above the timestamp. If they have one, it may predate the snapshot, so the timestamp is
 * raised and the caller starts over.
 */
final class AdaptiveSnapshot extends Snapshot {
  /**
   * After this many restarts by one group, the next also settles the group: it waits for all its
   * prepares, and newer versions there are then known to be concurrent. Settling at once would make
   * a home read wait for unrelated cross-region commits.
   */
  private static final int UNSETTLED_RESTART_COUNT = 2;

  private static final int MAX_FRESH_REQUESTS = 16;

  private final Map<GroupId, Integer> restartCounts = new HashMap<>(0);
  private final Map<GroupId, Long> settledGenerations = new HashMap<>(0);

  /** The first answered requests. Their keys are fresh at this and every higher timestamp. */
  private final List<List<ReadRequest>> freshRequests = new ArrayList<>(2);

  private volatile long timestamp;

  /** Whether the caller holds rows that were read at the current timestamp. */
  private boolean hasReturnedRows;

  AdaptiveSnapshot(GatewayContext gateway, long schemaVersion) {
    super(gateway, schemaVersion, false);
  }

  @Override
  public long getTimestamp() {
    return timestamp;
  }

  @Override
  public boolean isStale() {
    return false;
  }

  @Override
  CompletableFuture<List<ReadResult>> readRound(List<ReadRequest> requests) {
    Round round = new Round();
    return ReadFanOut.readAll(gateway.node(), requests, round)
        .thenCompose(
            results -> {
              if (!round.uncertain && round.readTimestamp == timestamp) {
                hasReturnedRows = true;
                return CompletableFuture.completedFuture(results);
              }
              if (!hasReturnedRows) {
                return readRound(requests);
              }
              hasReturnedRows = false;
              register().discardRounds();
              return CompletableFuture.failedFuture(new SnapshotRestartException(timestamp));
            });
  }

  private final class Round implements ReadFanOut.GroupReader {
    /** The timestamp of all reads of this round; 0 until it is picked. */
    long readTimestamp = timestamp;

    boolean uncertain;

    @Override
    public CompletableFuture<List<ReadResult>> readGroup(
        GroupRoute route, List<ReadRequest> reads, boolean onlyGroup) {
      if (readTimestamp == 0 && !onlyGroup) {
        adoptTimestamp(gateway.node().getClock().getTimestamp());
      }
      GroupId group = route.getGroupId();
      CallOptions options =
          (isLarge(reads) ? CallOptions.FOREGROUND_SCAN : CallOptions.DEFAULT)
              .withPreferredCopy(CopyChooser.chooseLeaseHolder(gateway.node(), route))
              .withCancellation(AdaptiveSnapshot.this::isClosed);
      Request.SnapshotRead request =
          new Request.SnapshotRead(
              group, schemaVersion, chooseMode(route, reads), readTimestamp, 0, reads);
      return gateway
          .callGroup(request, options)
          .thenApply(response -> handleResponse(group, reads, response));
    }

    private SnapshotMode chooseMode(GroupRoute route, List<ReadRequest> reads) {
      GroupId group = route.getGroupId();
      if (readTimestamp == 0) {
        return SnapshotMode.PICK;
      }
      // A hot key always has a newer version, so checking it again would restart again.
      if (freshRequests.contains(reads)
          || settledGenerations.getOrDefault(group, Response.Uncertain.UNSETTLED)
              == route.descriptor().generation()) {
        return SnapshotMode.EXACT;
      }
      return restartCounts.getOrDefault(group, 0) < UNSETTLED_RESTART_COUNT
          ? SnapshotMode.CHECK
          : SnapshotMode.CHECK_AND_SETTLE;
    }

    private List<ReadResult> handleResponse(
        GroupId group, List<ReadRequest> reads, Response response) {

      return switch (response) {
        case Response.SnapshotRows rows -> {
          adoptTimestamp(rows.timestamp());
          // At a higher timestamp, a scan that stopped at a limit may reach unchecked keys.
          if (isComplete(rows.results())) {
            recordFresh(reads, rows.timestamp());
          }
          yield rows.results();
        }
        case Response.Uncertain answer -> {
          uncertain = true;
          timestamp = Math.max(timestamp, answer.freshTimestamp());
          restartCounts.merge(group, 1, Integer::sum);
          recordFresh(reads, answer.freshTimestamp());
          settledGenerations.merge(group, answer.settledGeneration(), Math::max);
          // Placeholders: the round ends when every group has answered, and is then discarded.
          yield Collections.nCopies(reads.size(), ReadResult.EMPTY);
        }
        case Response.WrongGroup _ -> List.of();
        default -> throw gateway.toException(group, response);
      };
    }

    private static boolean isComplete(List<ReadResult> results) {
      for (ReadResult result : results) {
        if (result.resumeSpan() != null) {
          return false;
        }
      }
      return true;
    }

    private void recordFresh(List<ReadRequest> reads, long freshTimestamp) {
      if (freshTimestamp <= timestamp && freshRequests.size() < MAX_FRESH_REQUESTS) {
        freshRequests.add(reads);
      }
    }

    private void adoptTimestamp(long picked) {
      readTimestamp = picked;
      if (timestamp == 0) {
        timestamp = picked;
      }
    }
  }
}
