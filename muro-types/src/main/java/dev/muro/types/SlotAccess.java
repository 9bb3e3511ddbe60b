package dev.muro.types;

/** What a session can do with replication slots. No rollback undoes it. All methods may block. */
public interface SlotAccess {
  /** Fails with 42501 unless {@code roleId} has the attribute REPLICATION or is a superuser. */
  void checkRole(int roleId);

  /** Returns a position after every acknowledged commit. */
  long readCurrentLsn();

  /** Creates a slot at the current position, and returns that. */
  long createSlot(String name, String plugin, boolean isTemporary);

  /** Drops a slot. Fails with 55006 if another session has it, unless it {@code waitsForOwner}. */
  void dropSlot(String name, boolean waitsForOwner);

  /** Confirms the transactions up to {@code lsn}, and returns the slot's new position. */
  long advanceSlot(String name, long lsn);
}
