package dev.muro.engine.feed;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.exec.exchange.Compression;
import dev.muro.storage.StoreView;
import dev.muro.storage.mvcc.ChangeScan;
import dev.muro.storage.mvcc.KeyVersion;
import dev.muro.txn.api.ChangeSource;
import dev.muro.txn.api.ChangeView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers one {@link HistoryRequest} from this node's replicas, off the node loop. */
final class HistoryReader {
  static final Codec<ValueHistory> HISTORY_CODEC = Codec.of(ValueHistory.class);

  /** One version of the largest row fits, with the value that it replaces. */
  private static final long MAX_HISTORY_BYTES = 9 << 20;

  /** A scan that finds few changes ends its page after this many keys. */
  private static final int MAX_SCANNED_KEY_COUNT = 1 << 20;

  private final ChangeSource source;
  private final HistoryRequest request;
  private final BytesWriter page = new BytesWriter();
  private final List<Span> remainingSpans = new ArrayList<>();
  private final List<Span> unavailableSpans = new ArrayList<>();
  private int scannedKeyCount;
  private boolean isRangeTooLong;

  HistoryReader(ChangeSource source, HistoryRequest request) {
    this.source = source;
    this.request = request;
  }

  /** Blocks. */
  HistoryRequest.Response readPage() {
    // The groups close the timestamp in parallel.
    List<CompletableFuture<ChangeView>> views =
        request.spansByGroup().stream()
            .map(spans -> source.openChanges(spans, request.afterTimestamp(), request.timestamp()))
            .toList();
    try {
      for (int index = 0; index < views.size(); index++) {
        List<Span> spans = request.spansByGroup().get(index);
        switch (Futures.await(views.get(index))) {
          case ChangeView.Open(StoreView view, var changedKeys) ->
              readGroup(view, changedKeys, spans);
          case ChangeView.Absent _ -> unavailableSpans.addAll(spans);
          case ChangeView.Collected(GroupId group) -> {
            return new HistoryRequest.Collected(group);
          }
        }
      }
    } finally {
      views.forEach(view -> Futures.logFailure(view.thenAccept(HistoryReader::closeView)));
    }
    return isRangeTooLong
        ? new HistoryRequest.RangeTooLong()
        : new HistoryRequest.Page(
            Compression.compress(page.toBytes()), remainingSpans, unavailableSpans);
  }

  private static void closeView(ChangeView view) {
    if (view instanceof ChangeView.Open open) {
      open.store().close();
    }
  }

  private void readGroup(
      StoreView view, ChangeView.@Nullable ChangedKeys changedKeys, List<Span> spans) {
    if (changedKeys != null && !request.includesUnchanged() && hasRoom()) {
      for (ChangeView.ChangedKey changed : changedKeys.listKeys(spans)) {
        if (!hasRoom()) {
          remainingSpans.addAll(
              SpanSets.subtract(spans, List.of(new Span(Bytes.EMPTY, changed.key()))));
          return;
        }
        addHistory(
            view,
            changed.key(),
            changed.isNew() ? changed.firstTimestamp() : request.afterTimestamp());
      }
      return;
    }
    for (Span span : spans) {
      Bytes end = hasRoom() ? scanSpan(view, span) : span.start();
      if (!end.equals(span.end())) {
        remainingSpans.add(new Span(end, span.end()));
      }
    }
  }

  /** Returns the end of the keys that it has read. */
  private Bytes scanSpan(StoreView view, Span span) {
    if (span.end().equals(span.start().successor())) {
      addHistory(view, span.start(), request.afterTimestamp());
      return span.end();
    }
    return ChangeScan.scanSpan(
        view,
        span,
        request.includesUnchanged() ? 0 : request.afterTimestamp(),
        key -> {
          scannedKeyCount++;
          if (key != null) {
            addHistory(view, key, request.afterTimestamp());
          }
          return hasRoom();
        });
  }

  private boolean hasRoom() {
    return page.size() < request.pageBytes()
        && scannedKeyCount < MAX_SCANNED_KEY_COUNT
        && !isRangeTooLong;
  }

  /** {@code lowestTimestamp} is just below the range, or the one at which the key was inserted. */
  private void addHistory(StoreView view, Bytes key, long lowestTimestamp) {
    Bytes initialValue = null;
    List<ValueHistory.Version> versions = new ArrayList<>(1);
    for (KeyVersion version :
        KeyVersion.listVisibleVersions(view, key, lowestTimestamp, request.timestamp())
            .reversed()) {
      if (version.timestamp() <= request.afterTimestamp()) {
        initialValue = version.value();
      } else {
        versions.add(new ValueHistory.Version(version.timestamp(), version.value()));
      }
    }
    if (versions.isEmpty() && !request.includesUnchanged()) {
      return;
    }
    ValueHistory history = new ValueHistory(key, initialValue, versions);
    if (versions.size() > 1 && history.computeSizeBytes() > MAX_HISTORY_BYTES) {
      isRangeTooLong = true;
    } else if (!versions.isEmpty() || history.initialValue() != null) {
      HISTORY_CODEC.write(page, history);
    }
  }
}
