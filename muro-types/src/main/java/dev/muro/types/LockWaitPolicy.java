package dev.muro.types;

/** What a locking clause does about a row that another transaction has locked. */
public enum LockWaitPolicy {
  WAIT,
  NOWAIT,
  SKIP_LOCKED
}
