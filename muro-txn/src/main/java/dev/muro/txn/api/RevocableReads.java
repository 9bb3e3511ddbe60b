package dev.muro.txn.api;

import dev.muro.common.Span;
import java.util.List;

/**
 * Reads whose locks can be released alone, which also exempts them from validation. The caller then
 * answers for whatever depends on them.
 */
public interface RevocableReads {
  /** Releases the locks. Idempotent. */
  void revoke();

  /**
   * Like {@link #revoke}, but also revokes all reads within {@code spans}. If there are any, it
   * releases all later locks. Blocks.
   *
   * @return false, with all locks retained, if the commit may still send a key of {@code spans}
   */
  boolean tryRevokeWith(List<Span> spans);
}
