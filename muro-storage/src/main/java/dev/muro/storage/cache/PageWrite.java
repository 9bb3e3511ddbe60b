package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import org.jspecify.annotations.Nullable;

/** A write of one key of a {@link ResidentSpan}. */
@FunctionalInterface
interface PageWrite {
  /** Returns the key's new value, or null to delete it. {@code page} still has the old one. */
  @Nullable Bytes computeValue(Page page);
}
