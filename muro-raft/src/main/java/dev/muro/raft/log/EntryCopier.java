package dev.muro.raft.log;

import dev.muro.common.Bytes;
import dev.muro.raft.log.LogRecord.CopyRecord;
import dev.muro.raft.log.LogRecord.EntryRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the entries of one group at a time to the end of the shared log. It holds the commands of
 * only one batch in memory, also during a replay.
 */
final class EntryCopier {

  private record StoredCopy(EntryRecord original, RecordLocation location) {}

  /** The entries of {@code log} from {@code firstIndex} to {@code last}. */
  private record Source(GroupLog log, long firstIndex, LogPosition last) {
    static Source of(GroupLog log) {
      return new Source(log, log.getBaseIndex() + 1, log.getLastPosition());
    }

    boolean isDurableAndUnchanged() {
      return firstIndex <= last.index() && equals(of(log)) && log.getDurableIndex() == last.index();
    }
  }

  private final LogStorage storage;

  /** The durable copies of a log whose last entry has not followed yet, without their commands. */
  private final List<StoredCopy> storedCopies = new ArrayList<>();

  /** The source of an unfinished copy, which continues at {@link #nextIndex}. */
  private @Nullable Source source;

  private long nextIndex;
  private boolean copying;

  EntryCopier(LogStorage storage) {
    this.storage = storage;
  }

  /**
   * Copies batches of about {@code batchBytes}. Does nothing during another copy, and stops if
   * {@code log} changes. If reads are congested, the next call continues the copy.
   */
  void startCopy(GroupLog log, long batchBytes) {
    if (copying) {
      return;
    }
    Source current = Source.of(log);
    if (!current.equals(source)) {
      source = current;
      nextIndex = current.firstIndex();
    }
    copyBatch(current, batchBytes);
  }

  private void copyBatch(Source current, long batchBytes) {
    copying = false;
    if (nextIndex > current.last().index() || !current.isDurableAndUnchanged()) {
      source = null;
      return;
    }
    GroupLog log = current.log();
    long endIndex = nextIndex;
    for (long bytes = 0; bytes < batchBytes && endIndex <= current.last().index(); endIndex++) {
      bytes += log.getSizeBytes(endIndex);
    }
    copying =
        log.tryRead(
            nextIndex,
            endIndex - 1,
            entries -> {
              if (current.isDurableAndUnchanged()) {
                entries.forEach(entry -> writeCopy(current, entry));
                nextIndex += entries.size();
              }
              storage.runAfterSync(() -> copyBatch(current, batchBytes));
            });
  }

  private void writeCopy(Source current, Entry entry) {
    long commitIndex = Math.min(current.log().getCommitIndex(), entry.index() - 1);
    storage.write(
        new CopyRecord(
            new EntryRecord(current.log().getGroupId(), entry, commitIndex),
            entry.index() == current.firstIndex(),
            entry.index() == current.last().index()),
        0);
  }

  /** Records a written or replayed copy. After a log's last one, passes all to {@code action}. */
  void recordCopy(
      CopyRecord copy, RecordLocation location, BiConsumer<EntryRecord, RecordLocation> action) {
    if (copy.first()) {
      storedCopies.clear();
    }
    storedCopies.add(new StoredCopy(removeCommand(copy.original()), location));
    if (copy.last()) {
      storedCopies.forEach(stored -> action.accept(stored.original(), stored.location()));
      storedCopies.clear();
    }
  }

  /** A log reads a stored command from its location. */
  private static EntryRecord removeCommand(EntryRecord record) {
    Entry entry = record.entry();
    return entry.payload() instanceof Payload.Command
        ? new EntryRecord(
            record.groupId(),
            new Entry(entry.index(), entry.term(), new Payload.Command(Bytes.EMPTY)),
            record.commitIndex())
        : record;
  }
}
