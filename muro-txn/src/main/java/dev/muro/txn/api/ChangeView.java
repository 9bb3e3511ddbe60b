package dev.muro.txn.api;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.storage.StoreView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of {@link ChangeSource#openChanges}. */
public sealed interface ChangeView {
  /**
   * {@code store} has the requested versions, and the value of each key below them. Close it.
   *
   * @param changedKeys null if the change stream does not reach back far enough, so that only a
   *     scan finds the changes
   */
  record Open(StoreView store, @Nullable ChangedKeys changedKeys) implements ChangeView {}

  /** This node has no replica that can serve the spans now. */
  record Absent() implements ChangeView {}

  /** {@code group} may have collected some of the versions. */
  record Collected(GroupId group) implements ChangeView {}

  /** The keys with a version in the requested range of timestamps. Thread-safe. */
  interface ChangedKeys {
    /** Returns those in the normalized {@code spans}, in ascending order. */
    List<ChangedKey> listKeys(List<Span> spans);
  }

  /**
   * A changed key. Its first commit spares a reader the search for older versions.
   *
   * @param firstTimestamp that of its first commit in the range
   * @param isNew true only if the key was absent before that commit
   */
  record ChangedKey(Bytes key, long firstTimestamp, boolean isNew) {}
}
