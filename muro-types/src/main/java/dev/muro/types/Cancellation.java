package dev.muro.types;

/** Lets a long computation end early. */
@FunctionalInterface
public interface Cancellation {
  /** Throws if the query was cancelled, timed out or failed elsewhere. */
  void checkCancellation();
}
