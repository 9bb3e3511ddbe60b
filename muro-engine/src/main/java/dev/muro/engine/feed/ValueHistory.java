package dev.muro.engine.feed;

import dev.muro.common.Bytes;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of one key in a range of timestamps. A null value means that the key is absent.
 *
 * @param initialValue the value just below the range
 * @param versions in ascending order
 */
record ValueHistory(Bytes key, @Nullable Bytes initialValue, List<Version> versions) {
  record Version(long timestamp, @Nullable Bytes value) {}

  /** Returns the value at {@code timestamp}, which is in the range or just below it. */
  @Nullable Bytes getValueAt(long timestamp) {
    int position =
        Collections.binarySearch(
            versions, new Version(timestamp, null), Comparator.comparingLong(Version::timestamp));
    int index = position >= 0 ? position : -position - 2;
    return index < 0 ? initialValue : versions.get(index).value();
  }

  long computeSizeBytes() {
    long sizeBytes = key.length() + (initialValue == null ? 0L : initialValue.length());
    for (Version version : versions) {
      sizeBytes += Long.BYTES + (version.value() == null ? 0L : version.value().length());
    }
    return sizeBytes;
  }
}
