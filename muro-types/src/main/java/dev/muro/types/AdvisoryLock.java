package dev.muro.types;

/**
 * An advisory lock in one mode.
 *
 * @param isPair whether {@code key} consists of two integers, which is a separate key space
 */
public record AdvisoryLock(long key, boolean isPair, boolean isShared) {
  public String getModeName() {
    return isShared ? "ShareLock" : "ExclusiveLock";
  }
}
