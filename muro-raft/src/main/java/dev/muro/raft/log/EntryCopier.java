package dev.muro.raft.log;

import dev.muro.raft.log.LogRecord.CopyRecord;
import dev.muro.raft.log.LogRecord.EntryRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Copies the entries of one group at a time to the end of the shared log. */
final class EntryCopier {

  private record StoredCopy(EntryRecord original, RecordLocation location) {}

  private final LogStorage storage;

  /** The durable copies of a log whose last entry has not followed yet. */
  private final List<StoredCopy> storedCopies = new ArrayList<>();

  private boolean copying;

  EntryCopier(LogStorage storage) {
    this.storage = storage;
  }

  /** Does nothing during another copy, or if {@code log} changes while its entries are read. */
  void startCopy(GroupLog log) {
    long firstIndex = log.getBaseIndex() + 1;
    LogPosition last = log.getLastPosition();
    if (copying || !hasDurableRange(log, firstIndex, last)) {
      return;
    }
    copying =
        log.tryRead(
            firstIndex,
            last.index(),
            entries -> {
              if (hasDurableRange(log, firstIndex, last)) {
                for (Entry entry : entries) {
                  long commitIndex = Math.min(log.getCommitIndex(), entry.index() - 1);
                  storage.write(
                      new CopyRecord(
                          new EntryRecord(log.getGroupId(), entry, commitIndex),
                          entry.index() == firstIndex,
                          entry.index() == last.index()),
                      0);
                }
              }
              storage.runAfterSync(() -> copying = false);
            });
  }

  private static boolean hasDurableRange(GroupLog log, long firstIndex, LogPosition last) {
    return firstIndex <= last.index()
        && log.getBaseIndex() + 1 == firstIndex
        && log.getLastPosition().equals(last)
        && log.getDurableIndex() == last.index();
  }

  /** Records a written or replayed copy. After a log's last one, passes all to {@code action}. */
  void recordCopy(
      CopyRecord copy, RecordLocation location, BiConsumer<EntryRecord, RecordLocation> action) {
    if (copy.first()) {
      storedCopies.clear();
    }
    storedCopies.add(new StoredCopy(copy.original(), location));
    if (copy.last()) {
      storedCopies.forEach(stored -> action.accept(stored.original(), stored.location()));
      storedCopies.clear();
    }
  }
}
