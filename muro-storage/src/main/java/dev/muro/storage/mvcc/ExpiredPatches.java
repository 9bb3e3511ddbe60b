package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;

/** Finds the expired {@link VersionChain} links of keys that are not written again. */
public final class ExpiredPatches {
  /** Each is read and written on the node loop. */
  private static final int MAX_TRIMMED_KEY_COUNT = 64;

  private static final int MAX_SCANNED_BYTES = 128 << 10;

  private ExpiredPatches() {}

  /** Examines a bounded prefix of {@code span} for links that expired at {@code threshold}. */
  public static Garbage find(StoreReader reader, Span span, long threshold) {
    Garbage garbage = new Garbage();
    long scannedBytes = 0;
    try (StoreIterator entries =
        reader.openIterator(VersionCodec.getNewestRange(span), Direction.FORWARD)) {
      while (entries.next()) {
        Bytes newestKey = entries.getKey();
        Bytes stored = entries.getValue();
        Bytes trimmed = VersionChain.tryTrim(stored, threshold);
        if (trimmed != null) {
          garbage.addReplacement(newestKey, stored, trimmed);
        }
        scannedBytes += newestKey.length() + stored.length();
        if (scannedBytes >= MAX_SCANNED_BYTES
            || garbage.getVersionCount() >= MAX_TRIMMED_KEY_COUNT) {
          garbage.setResumeSpan(
              Mvcc.getRemainder(span, VersionCodec.decodeNewestKey(newestKey), Direction.FORWARD));
          break;
        }
      }
    }
    return garbage;
  }
}
