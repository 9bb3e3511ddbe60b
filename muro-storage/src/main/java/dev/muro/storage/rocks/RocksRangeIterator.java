package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A RocksDB iterator whose native bound keeps it from skipping tombstones outside its range. */
final class RocksRangeIterator implements StoreIterator {
  private final ReferenceCount owner;
  private final FailureReporter failures;
  private final Span range;
  private final boolean forward;
  private final ReadOptions readOptions;
  private final Slice upperBound;
  private final Slice lowerBound;
  private final RocksIterator iterator;
  private boolean started;
  private boolean exhausted;
  private boolean closed;

  /** Thrown again by each later step, which would otherwise report the end of the range. */
  private @Nullable StoreException failure;

  /** Copies {@code template}, and holds a reference to {@code owner} until it is closed. */
  RocksRangeIterator(
      RocksDB database,
      FailureReporter failures,
      ReferenceCount owner,
      ReadOptions template,
      Span range,
      Direction direction) {
    owner.acquire();
    this.owner = owner;
    this.failures = failures;
    this.range = range;
    forward = direction == Direction.FORWARD;
    exhausted = range.isEmpty();
    lowerBound = new Slice(range.start().unwrap());
    upperBound = new Slice(range.end().unwrap());
    boolean hasOnePrefix = hasOneFilteredPrefix(range);
    readOptions =
        new ReadOptions(template)
            .setIterateLowerBound(lowerBound)
            .setIterateUpperBound(upperBound)
            .setTotalOrderSeek(!hasOnePrefix)
            .setPrefixSameAsStart(hasOnePrefix);
    iterator = database.newIterator(readOptions);
  }

  /** The end counts although it is exclusive, since a reverse seek looks up its prefix. */
  private static boolean hasOneFilteredPrefix(Span range) {
    int length = RocksOptions.FILTERED_PREFIX_LENGTH;
    return range.start().length() >= length
        && range.end().length() >= length
        && Arrays.equals(range.start().unwrap(), 0, length, range.end().unwrap(), 0, length);
  }

  @Override
  public boolean next() {
    if (failure != null) {
      throw failure;
    }
    if (exhausted) {
      return false;
    }
    if (started && forward) {
      iterator.next();
    } else if (started) {
      iterator.prev();
    } else if (forward) {
      iterator.seek(range.start().unwrap());
    } else {
      iterator.seekToLast();
    }
    started = true;
    if (iterator.isValid()) {
      return true;
    }
    try {
      iterator.status();
    } catch (RocksDBException e) {
      failure = failures.reportFailure("iteration over range " + range + " failed", e);
      throw failure;
    } finally {
      exhausted = true;
    }
    return false;
  }

  @Override
  public Bytes getKey() {
    checkPositioned();
    return Bytes.wrap(iterator.key());
  }

  @Override
  public Bytes getValue() {
    checkPositioned();
    return Bytes.wrap(iterator.value());
  }

  private void checkPositioned() {
    if (!started || exhausted) {
      throw new IllegalStateException("the iterator is not positioned on an entry");
    }
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    exhausted = true;
    iterator.close();
    readOptions.close();
    lowerBound.close();
    upperBound.close();
    owner.release();
  }
}
