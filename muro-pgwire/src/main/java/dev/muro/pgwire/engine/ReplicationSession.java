package dev.muro.pgwire.engine;

import dev.muro.types.SlotAccess;
import java.util.function.LongSupplier;

/** The replication slots as one session uses them. Not thread-safe. */
public interface ReplicationSession extends SlotAccess, AutoCloseable {
  /** Returns the identifier of the cluster, which a restore or a recovery changes. */
  long getSystemId();

  /**
   * Creates a slot and returns its position. {@code snapshotTimestamp} opens the snapshot after
   * which the slot's changes begin.
   */
  long createSlot(String name, String plugin, boolean isTemporary, LongSupplier snapshotTimestamp);

  /**
   * Starts to stream the transactions that end after {@code lsn} and after the slot's position. The
   * stream fails once {@code roleId} no longer passes {@link #checkRole}.
   */
  ReplicationStream startStream(
      String name, long lsn, int roleId, ReplicationStream.Options options);

  /** Drops the session's temporary slots. It does not throw. */
  @Override
  void close();
}
