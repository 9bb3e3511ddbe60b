package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Store;
import dev.muro.storage.mvcc.KeyVersion;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.ReadFilter;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderLog;
import org.jspecify.annotations.Nullable;

/**
 * Tests the changes since a read against its filter, for one step of a validation. The filter must
 * reject every version of a changed key from the read on, or all must agree in the fields that were
 * read. So the read holds at each timestamp between.
 */
final class FilterValidator {
  /** Bounds the work on the node loop. A read with more changes counts as changed. */
  private static final int MAX_VERSION_COUNT = 4096;

  /** The same for the values that are decoded. */
  private static final int MAX_VALUE_BYTES = 2 * LatestReader.MAX_VALIDATION_BYTES;

  private final GroupContext group;
  private final LeaderLog log;
  private int remainingVersionCount = MAX_VERSION_COUNT;
  private long remainingValueBytes = MAX_VALUE_BYTES;

  FilterValidator(GroupContext group, LeaderLog log) {
    this.group = group;
    this.log = log;
  }

  /** Tests the stored versions in {@code span}, a part of the read's range. */
  boolean rejectsStoredChanges(ObservedRead read, Span span) {
    if (read.filter() == null) {
      return false;
    }
    ReadFilter filter = ReadFilter.decode(read.filter());
    Store store = group.replica().getStore();
    long timestamp = read.stamp().timestamp();
    return KeyVersion.allChangedKeysMatch(
        store,
        span,
        timestamp,
        key -> {
          Bytes original = Mvcc.get(store, key, timestamp).value();
          return countVersion(original)
              && KeyVersion.listVersions(store, key, timestamp).stream()
                  .allMatch(version -> rejectsChange(original, version.value(), filter));
        });
  }

  /** Tests the unapplied writes in the read's range, and the stored values that they replace. */
  boolean rejectsUnappliedChanges(ObservedRead read) {
    if (read.filter() == null) {
      return false;
    }
    ReadFilter filter = ReadFilter.decode(read.filter());
    Store store = group.replica().getStore();
    return log.listUnappliedWrites(read.range()).stream()
        .allMatch(
            write -> {
              Bytes stored = Mvcc.get(store, write.key(), Mvcc.MAX_TIMESTAMP).value();
              return !write.isDelta()
                  && countVersion(stored)
                  && rejectsChange(stored, write.value(), filter);
            });
  }

  /** Returns whether the step may still test {@code value}. */
  private boolean countVersion(@Nullable Bytes value) {
    remainingValueBytes -= value == null ? 0 : value.length();
    return --remainingVersionCount >= 0 && remainingValueBytes >= 0;
  }

  private boolean rejectsChange(@Nullable Bytes before, @Nullable Bytes after, ReadFilter filter) {
    Bytes scanFilter = filter.scanFilter();
    return countVersion(after)
        && ((scanFilter != null
                && rejectsValue(before, scanFilter)
                && rejectsValue(after, scanFilter))
            || (filter.fields() != FieldLock.ALL_FIELDS
                && before != null
                && after != null
                && !FieldLock.intersects(
                    group.transformer().findChangedFields(before, after), filter.fields())));
  }

  private boolean rejectsValue(@Nullable Bytes value, Bytes scanFilter) {
    return value == null || !group.transformer().mayMatch(value, scanFilter);
  }
}
