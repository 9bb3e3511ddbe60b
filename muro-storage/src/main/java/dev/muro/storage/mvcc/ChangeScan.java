package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.StoreView;
import dev.muro.storage.segment.SealedRange;
import org.jspecify.annotations.Nullable;

/** Finds changed keys without a change stream. It skips the column segments that have none. */
public final class ChangeScan {
  private ChangeScan() {}

  /** Receives each key that a scan reads. */
  public interface Visitor {
    /**
     * Returns whether the scan continues. {@code changedKey} is null if the key has no version
     * above the scan's timestamp.
     */
    boolean visitKey(@Nullable Bytes changedKey);
  }

  /**
   * Visits the keys of {@code span} that may have a version above {@code afterTimestamp}, in
   * ascending order. Returns the end of the visited keys.
   */
  public static Bytes scanSpan(StoreView view, Span span, long afterTimestamp, Visitor visitor) {
    Bytes position = span.start();
    while (position.compareTo(span.end()) < 0) {
      Bytes end = span.end();
      SealedRange sealed =
          view.findSealedRange(VersionCodec.getNewestRange(new Span(position, end)));
      if (sealed != null) {
        Bytes sealedStart = VersionCodec.decodeNewestKey(sealed.range().start());
        boolean isFirst = sealedStart.equals(position);
        end = isFirst ? VersionCodec.decodeNewestKey(sealed.range().end()) : sealedStart;
        if (isFirst && sealed.isExact() && sealed.file().getNewestTimestamp() <= afterTimestamp) {
          position = end;
          continue;
        }
      }
      try (VersionCursor cursor =
          new VersionCursor(view, new Span(position, end), afterTimestamp)) {
        while (cursor.next()) {
          if (!visitor.visitKey(
              cursor.getNewestTimestamp() > afterTimestamp ? cursor.copyKey() : null)) {
            return Bytes.min(cursor.copyKey().successor(), span.end());
          }
        }
      }
      position = end;
    }
    return span.end();
  }
}
