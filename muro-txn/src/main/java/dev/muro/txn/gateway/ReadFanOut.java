package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One round of reads: cuts them at group boundaries, sends them in parallel, joins the results. */
final class ReadFanOut {
  /** Reads from one group. */
  interface GroupReader {
    /**
     * Returns one result per read, or an empty list if the group no longer owns all of them.
     *
     * @param onlyGroup whether the round reads no other group
     */
    CompletableFuture<List<ReadResult>> readGroup(
        GroupRoute route, List<ReadRequest> reads, boolean onlyGroup);
  }

  /** A scan is cut into at most this many pieces per round; the rest becomes its resume span. */
  private static final int MAX_PIECES_PER_SCAN = 64;

  private static final class Batch {
    final GroupRoute route;
    final List<ReadRequest> reads = new ArrayList<>();
    List<ReadResult> results = List.of();

    Batch(GroupRoute route) {
      this.route = route;
    }
  }

  private record Piece(Batch batch, int index) {
    ReadResult getResult() {
      return batch.results.get(index);
    }
  }

  private final NodeServices node;
  private final GroupReader reader;
  private final List<ReadRequest> requests;
  private final Map<GroupId, Batch> batches = new LinkedHashMap<>();
  private final List<List<Piece>> piecesByRequest;
  private final CompletableFuture<List<ReadResult>> result = new CompletableFuture<>();
  private int pendingCount;

  private ReadFanOut(NodeServices node, GroupReader reader, List<ReadRequest> requests) {
    this.node = node;
    this.reader = reader;
    this.requests = requests;
    piecesByRequest = new ArrayList<>(requests.size());
  }

  /** Returns one result per request. It fails as soon as any group does. */
  static CompletableFuture<List<ReadResult>> readAll(
      NodeServices node, List<ReadRequest> requests, GroupReader reader) {
    return new ReadFanOut(node, reader, requests).start(true);
  }

  private CompletableFuture<List<ReadResult>> start(boolean wholeRound) {
    Layout layout = node.getLayout();
    for (ReadRequest request : requests) {
      piecesByRequest.add(
          switch (request) {
            case ReadRequest.Get get -> List.of(addPiece(layout.locateKey(get.key()), get));
            case ReadRequest.Scan scan -> cutScan(layout, scan);
          });
    }
    pendingCount = batches.size();
    if (pendingCount == 0) {
      result.complete(joinResults());
    }
    if (pendingCount > 1) {
      batches.values().forEach(this::divideByteLimit);
    }
    boolean onlyGroup = wholeRound && pendingCount == 1;
    batches.values().forEach(batch -> sendBatch(batch, onlyGroup));
    return result;
  }

  /** Gives the point reads of {@code batch} their share of the round's bytes. */
  private void divideByteLimit(Batch batch) {
    long readCount = batch.reads.size();
    batch.reads.replaceAll(
        read ->
            read instanceof ReadRequest.Get get
                ? get.limitPointRead(
                    (int)
                        Math.min(
                            get.maxEarlierBytes(),
                            Math.ceilDiv(get.maxEarlierBytes() * readCount, requests.size())))
                : read);
  }

  private void sendBatch(Batch batch, boolean onlyGroup) {
    var _ =
        reader
            .readGroup(batch.route, batch.reads, onlyGroup)
            .thenCompose(
                results ->
                    results.isEmpty()
                        ? new ReadFanOut(node, reader, batch.reads).start(onlyGroup)
                        : CompletableFuture.completedFuture(results))
            .thenAccept(
                results -> {
                  batch.results = results;
                  if (--pendingCount == 0) {
                    result.complete(joinResults());
                  }
                })
            .whenComplete(
                (ignored, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  }
                });
  }

  private Piece addPiece(GroupRoute route, ReadRequest read) {
    Batch batch = batches.computeIfAbsent(route.getGroupId(), group -> new Batch(route));
    batch.reads.add(read);
    return new Piece(batch, batch.reads.size() - 1);
  }

  private List<Piece> cutScan(Layout layout, ReadRequest.Scan scan) {
    List<Layout.Segment> segments = layout.partitionSpan(scan.span());
    segments = scan.reverse() ? segments.reversed() : segments;
    int pieceCount = Math.min(segments.size(), MAX_PIECES_PER_SCAN);
    List<Piece> pieces = new ArrayList<>(pieceCount);
    for (Layout.Segment segment : segments.subList(0, pieceCount)) {
      // Later pieces are discarded if an earlier one reaches a limit, so they share half a budget.
      int maxBytes =
          pieces.isEmpty() ? scan.maxBytes() : Math.max(1, scan.maxBytes() / (2 * pieceCount));
      ReadRequest read =
          new ReadRequest.Scan(
                  segment.span(), scan.reverse(), scan.maxRows(), maxBytes, scan.rowKeySpaceId())
              .withTail(segments.size() == 1 ? scan.tail() : null);
      pieces.add(addPiece(segment.route(), read));
    }
    return pieces;
  }

  private List<ReadResult> joinResults() {
    List<ReadResult> results = new ArrayList<>(requests.size());
    for (int i = 0; i < requests.size(); i++) {
      List<Piece> pieces = piecesByRequest.get(i);
      results.add(
          switch (requests.get(i)) {
            case ReadRequest.Get _ -> pieces.getFirst().getResult();
            case ReadRequest.Scan scan -> joinScan(scan, pieces);
          });
    }
    return results;
  }

  private static ReadResult joinScan(ReadRequest.Scan scan, List<Piece> pieces) {
    if (pieces.size() <= 1) {
      return pieces.isEmpty() ? ReadResult.EMPTY : extendResumeSpan(scan, pieces.getFirst());
    }
    List<KeyValue> rows = new ArrayList<>();
    long byteCount = 0;
    Span remainder = null;
    for (Piece piece : pieces) {
      for (KeyValue row : piece.getResult().rows()) {
        if (rows.size() >= scan.maxRows() || byteCount >= scan.maxBytes()) {
          return new ReadResult(rows, SortedWrites.getRemainder(scan, rows.getLast().key()));
        }
        rows.add(row);
        byteCount += row.key().length() + row.value().length();
      }
      if (piece.getResult().resumeSpan() != null) {
        return new ReadResult(rows, extendResumeSpan(scan, piece).resumeSpan());
      }
    }
    if (pieces.size() == MAX_PIECES_PER_SCAN) {
      Piece last = pieces.getLast();
      Span read = ((ReadRequest.Scan) last.batch().reads.get(last.index())).span();
      Bytes start = scan.reverse() ? scan.span().start() : read.end();
      Bytes end = scan.reverse() ? read.start() : scan.span().end();
      remainder = start.compareTo(end) < 0 ? new Span(start, end) : null;
    }
    return new ReadResult(rows, remainder);
  }

  /** Returns the result of {@code piece} with its resume span extended to the scan's end. */
  private static ReadResult extendResumeSpan(ReadRequest.Scan scan, Piece piece) {
    ReadResult result = piece.getResult();
    Span resumeSpan = result.resumeSpan();
    if (resumeSpan == null || result.isTail()) {
      return result;
    }
    return new ReadResult(
        result.rows(),
        scan.reverse()
            ? new Span(scan.span().start(), resumeSpan.end())
            : new Span(resumeSpan.start(), scan.span().end()));
  }
}
