package dev.muro.types;

/**
 * The checks of privileges on objects that a statement names only while it runs. They fail with
 * 42501, and may block.
 */
public interface PrivilegeAccess {
  /** Checks a call of {@code functionName}, such as nextval, on the sequence {@code sequenceId}. */
  void checkSequenceCall(int roleId, String functionName, long sequenceId);

  /** Returns whether {@code roleId} may see and signal the sessions of {@code userId}. */
  boolean controlsSessionsOf(int roleId, int userId);
}
