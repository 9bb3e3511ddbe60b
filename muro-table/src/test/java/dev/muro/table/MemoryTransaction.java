package dev.muro.table;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A transaction over a sorted map, without concurrency. It checks absence at once, and stores a
 * delta as if it were a value.
 */
public final class MemoryTransaction implements KvTransaction {
  private final NavigableMap<Bytes, Bytes> values = new TreeMap<>();

  /** The keys of all point reads. */
  final List<Bytes> readKeys = new ArrayList<>();

  /** The keys that existed at their {@link #putAbsent}, after which no commit may succeed. */
  final List<Bytes> wronglyAbsentKeys = new ArrayList<>();

  /** A scan may return fewer rows than it asks for. */
  int maxPageRows = Integer.MAX_VALUE;

  CompletableFuture<Void> confirmation = CompletableFuture.completedFuture(null);

  public List<KeyValue> listEntries(Span span) {
    return values.subMap(span.start(), span.end()).entrySet().stream()
        .map(entry -> new KeyValue(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the action that restores the present contents. */
  Runnable captureState() {
    NavigableMap<Bytes, Bytes> saved = new TreeMap<>(values);
    return () -> {
      wronglyAbsentKeys.clear();
      values.clear();
      values.putAll(saved);
    };
  }

  @Override
  public void setSchemaVersion(long version) {}

  @Override
  public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
    return CompletableFuture.completedFuture(requests.stream().map(this::readOne).toList());
  }

  private ReadResult readOne(ReadRequest request) {
    return switch (request) {
      case ReadRequest.Get(Bytes key, _) -> {
        readKeys.add(key);
        yield ReadResult.ofValue(key, values.get(key));
      }
      case ReadRequest.Scan scan -> {
        List<KeyValue> rows = listEntries(scan.span());
        rows = scan.reverse() ? rows.reversed() : rows;
        int rowCount = Math.min(scan.maxRows(), maxPageRows);
        if (rows.size() <= rowCount) {
          yield new ReadResult(rows, null);
        }
        yield new ReadResult(
            rows.subList(0, rowCount),
            scan.reverse()
                ? new Span(scan.span().start(), rows.get(rowCount - 1).key())
                : new Span(rows.get(rowCount).key(), scan.span().end()));
      }
    };
  }

  @Override
  public CompletableFuture<List<ReadResult>> readForUpdate(List<ReadRequest> requests) {
    return read(requests);
  }

  @Override
  public void put(Bytes key, Bytes value) {
    values.put(key, value);
  }

  @Override
  public void delete(Bytes key) {
    values.remove(key);
  }

  @Override
  public void putIfAbsent(Bytes key, Bytes value) {
    requireAbsent(key);
    values.put(key, value);
  }

  @Override
  public void putAbsent(Bytes key, Bytes value) {
    if (values.put(key, value) != null) {
      wronglyAbsentKeys.add(key);
    }
  }

  @Override
  public boolean requireAbsent(Bytes key) {
    if (values.containsKey(key)) {
      throw new ConditionFailedException(key);
    }
    return true;
  }

  @Override
  public void enforceLockOrder() {}

  @Override
  public KvSavepoint createSavepoint() {
    throw new UnsupportedOperationException("savepoints");
  }

  @Override
  public void requirePresent(Bytes key) {
    throw new UnsupportedOperationException("requirePresent");
  }

  @Override
  public boolean transformAtCommit(Bytes key, Bytes operation) {
    return false;
  }

  @Override
  public boolean addDeltaAtCommit(Bytes key, Bytes delta) {
    values.put(key, delta);
    return true;
  }

  @Override
  public CompletableFuture<Boolean> reserveDelta(Bytes key, Bytes delta) {
    return CompletableFuture.completedFuture(false);
  }

  @Override
  public CompletableFuture<Boolean> lockPresence(List<Bytes> keys) {
    return CompletableFuture.completedFuture(false);
  }

  @Override
  public CompletableFuture<Void> confirmReads() {
    return confirmation;
  }

  @Override
  public CompletableFuture<Long> commit() {
    throw new UnsupportedOperationException("commit");
  }

  @Override
  public void rollback() {}
}
