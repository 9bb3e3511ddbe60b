package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import org.jspecify.annotations.Nullable;

/** A write of one key of a {@link ResidentSpan}. */
@FunctionalInterface
interface PageWrite {
  /**
   * Returns the key's new value, or null to delete it.
   *
   * @param index that of the old value in {@code page}, or negative if there is none
   */
  @Nullable Bytes computeValue(Page page, int index);
}
