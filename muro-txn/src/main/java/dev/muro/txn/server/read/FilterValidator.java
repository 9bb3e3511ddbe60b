package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Store;
import dev.muro.storage.mvcc.KeyVersion;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderLog;
import org.jspecify.annotations.Nullable;

/**
 * Tests the changes since a read against its filter, for one step of a validation. The filter must
 * reject every version of a changed key from the read on, so the read holds at each timestamp
 * between.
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
    Bytes filter = read.filter();
    Store store = group.replica().getStore();
    long timestamp = read.stamp().timestamp();
    return filter != null
        && KeyVersion.allChangedKeysMatch(
            store,
            span,
            timestamp,
            key ->
                rejectsValue(Mvcc.get(store, key, timestamp).value(), filter)
                    && KeyVersion.listVersions(store, key, timestamp).stream()
                        .allMatch(version -> rejectsValue(version.value(), filter)));
  }

  /** Tests the unapplied writes in the read's range, and the stored values that they replace. */
  boolean rejectsUnappliedChanges(ObservedRead read) {
    Bytes filter = read.filter();
    return filter != null
        && log.listUnappliedWrites(read.range()).stream()
            .allMatch(
                write ->
                    !write.isDelta()
                        && rejectsValue(write.value(), filter)
                        && rejectsValue(
                            Mvcc.get(group.replica().getStore(), write.key(), Mvcc.MAX_TIMESTAMP)
                                .value(),
                            filter));
  }

  private boolean rejectsValue(@Nullable Bytes value, Bytes filter) {
    remainingValueBytes -= value == null ? 0 : value.length();
    return --remainingVersionCount >= 0
        && remainingValueBytes >= 0
        && (value == null || !group.transformer().mayMatch(value, filter));
  }
}
