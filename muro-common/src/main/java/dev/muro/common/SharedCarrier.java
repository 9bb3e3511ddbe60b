package dev.muro.common;

/** The platform thread that carries a session's virtual thread, and those of many others. */
public interface SharedCarrier {
  /** Bound on the virtual threads of sessions. */
  ScopedValue<SharedCarrier> CURRENT = ScopedValue.newInstance();

  /** Continues the calling thread on a pool. */
  void moveToPool();

  /** Call it before computing for milliseconds, so that other sessions do not wait meanwhile. */
  static void leaveIfMounted() {
    if (CURRENT.isBound()) {
      CURRENT.get().moveToPool();
    }
  }
}
