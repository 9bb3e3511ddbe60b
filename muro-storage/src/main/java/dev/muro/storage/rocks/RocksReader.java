package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Reads RocksDB with {@code readOptions}, and holds one of {@code references} meanwhile. */
record RocksReader(
    RocksDB database, FailureReporter failures, ReferenceCount references, ReadOptions readOptions)
    implements StoreReader {
  @Override
  public @Nullable Bytes get(Bytes key) {
    references.acquire();
    try {
      byte[] value = database.get(readOptions, key.unwrap());
      return value == null ? null : Bytes.wrap(value);
    } catch (RocksDBException e) {
      throw failures.reportFailure("read of key " + key + " failed", e);
    } finally {
      references.release();
    }
  }

  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    return new RocksRangeIterator(database, failures, references, readOptions, range, direction);
  }

  /** Looks up all of {@code keys}, most of which are absent, in one call into RocksDB. */
  @Override
  public List<@Nullable Bytes> getAll(List<Bytes> keys) {
    List<@Nullable Bytes> values = new ArrayList<>(keys.size());
    if (keys.isEmpty()) {
      return values;
    }
    references.acquire();
    try {
      List<Status> statuses = lookUpKeys(keys);
      for (int index = 0; index < keys.size(); index++) {
        Status status = statuses.get(index);
        values.add(
            switch (status.getCode()) {
              case NotFound -> null;
              case Ok -> get(keys.get(index));
              default -> throw new RocksDBException(status);
            });
      }
      return values;
    } catch (RocksDBException e) {
      throw failures.reportFailure("read of " + keys.size() + " keys failed", e);
    } finally {
      references.release();
    }
  }

  /**
   * Returns the status of each of {@code keys}, and copies no value. {@code multiGetAsList} and
   * {@code keyExists} are unusable, because they report a failed read as an absent key.
   */
  private List<Status> lookUpKeys(List<Bytes> keys) throws RocksDBException {
    try (Arena arena = Arena.ofConfined()) {
      List<ByteBuffer> keyBuffers =
          keys.stream()
              .map(key -> arena.allocateFrom(ValueLayout.JAVA_BYTE, key.unwrap()).asByteBuffer())
              .toList();
      List<ByteBuffer> valueBuffers =
          Collections.nCopies(keys.size(), arena.allocate(1).asByteBuffer().slice(0, 0));
      return database.multiGetByteBuffers(readOptions, keyBuffers, valueBuffers).stream()
          .map(result -> result.status)
          .toList();
    }
  }
}
