package dev.muro.exec.block;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** Changes in the order in which they were added. Not thread-safe. */
final class ChangeList {
  private final ArrayList<Change> changes = new ArrayList<>();

  void addChange(Change change) {
    changes.add(change);
  }

  List<Change> listChanges() {
    return Collections.unmodifiableList(changes);
  }

  /** Appends the changes that match {@code condition} to {@code target}, and removes them here. */
  void moveChanges(ChangeList target, Predicate<Change> condition) {
    changes.removeIf(change -> condition.test(change) && target.changes.add(change));
  }

  /** Removes the changes below {@code sequence}, and returns their size in the heap. */
  long removeChangesBelow(long sequence) {
    ChangeList removed = new ChangeList();
    moveChanges(removed, change -> change.sequence() < sequence);
    changes.trimToSize();
    return removed.changes.stream().mapToLong(Change::estimateHeapBytes).sum();
  }
}
