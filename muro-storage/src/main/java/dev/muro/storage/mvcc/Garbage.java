package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Versions that no read at or above a threshold can see. {@link #find} may run on any thread, and
 * {@link #addDeletions} later on the node loop. Each replica collects by itself, outside the log.
 */
public final class Garbage {
  /** Applies only while the key has {@code expected}. A null {@code value} deletes the key. */
  private record Replacement(Bytes newestKey, Bytes expected, @Nullable Bytes value) {}

  /** The rest of a key's garbage is deleted as a range, so a hot row takes no longer to collect. */
  private static final int MAX_DELETIONS_PER_KEY = 256;

  private final List<Bytes> historyKeys = new ArrayList<>();
  private final List<Replacement> replacements = new ArrayList<>();
  private @Nullable Span historyRange;
  private @Nullable Span resumeSpan;

  private int trimmedKeyCount;

  Garbage() {}

  /**
   * Finds garbage in {@code span}, stopping at the first user key after {@code maxVersions} old
   * versions were examined. Keys that were never overwritten or deleted cost nothing.
   *
   * @param threshold the lowest timestamp that may still be read; later writes must be above it
   */
  public static Garbage find(StoreReader reader, Span span, long threshold, int maxVersions) {
    Garbage garbage = new Garbage();
    Bytes currentKey = null;
    boolean shadowed = false;
    int versionCount = 0;
    int firstDeletionIndex = 0;
    try (StoreIterator history =
        reader.openIterator(VersionCodec.getHistoryRange(span), Direction.FORWARD)) {
      while (history.next()) {
        Bytes historyKey = history.getKey();
        Bytes key = VersionCodec.decodeHistoryKey(historyKey);
        if (!key.equals(currentKey) && versionCount >= maxVersions) {
          garbage.resumeSpan = new Span(key, span.end());
          break;
        }
        versionCount++;
        if (!key.equals(currentKey)) {
          currentKey = key;
          shadowed = false;
          firstDeletionIndex = garbage.historyKeys.size();
        }
        if (VersionCodec.decodeHistoryTimestamp(historyKey) > threshold) {
          continue;
        }
        if (garbage.historyKeys.size() - firstDeletionIndex == MAX_DELETIONS_PER_KEY) {
          garbage.historyRange = new Span(historyKey, VersionCodec.encodeHistoryKey(key, 0));
          garbage.resumeSpan = Mvcc.getRemainder(span, key, Direction.FORWARD);
          break;
        }
        if (shadowed || garbage.examineVersion(reader, key, history.getValue(), threshold)) {
          garbage.historyKeys.add(historyKey);
        }
        shadowed = true;
      }
    }
    return garbage;
  }

  /** Returns whether {@code version}, the first in history up to {@code threshold}, is garbage. */
  private boolean examineVersion(StoreReader reader, Bytes key, Bytes version, long threshold) {
    if (!VersionCodec.isTombstone(version)) {
      return VersionCodec.decodeTimestamp(version) <= threshold;
    }
    Bytes newestKey = VersionCodec.encodeNewestKey(key);
    if (version.equals(reader.get(newestKey))) {
      replacements.add(new Replacement(newestKey, version, null));
    }
    return true;
  }

  /** Returns the part of the span that was not examined, or null. */
  public @Nullable Span getResumeSpan() {
    return resumeSpan;
  }

  void setResumeSpan(@Nullable Span span) {
    resumeSpan = span;
  }

  void addReplacement(Bytes newestKey, Bytes chain, Bytes trimmedChain) {
    replacements.add(new Replacement(newestKey, chain, trimmedChain));
    trimmedKeyCount++;
  }

  /** Counts each history entry and each trimmed chain once. */
  public int getVersionCount() {
    return historyKeys.size() + trimmedKeyCount;
  }

  /**
   * Adds the deletions to {@code batch}, which must be written before any other batch. Call it only
   * while the state machine that found the garbage is open and still owns the span.
   */
  public void addDeletions(WriteBatch batch) {
    if (historyRange != null) {
      batch.deleteRange(historyRange);
    }
    historyKeys.forEach(batch::delete);
    for (Replacement replacement : replacements) {
      // The key may have been written again since find().
      if (!replacement.expected().equals(batch.get(replacement.newestKey()))) {
        continue;
      }
      Bytes value = replacement.value();
      if (value == null) {
        batch.delete(replacement.newestKey());
      } else {
        batch.put(replacement.newestKey(), value);
      }
    }
  }
}
