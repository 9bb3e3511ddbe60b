package dev.muro.pgwire.replication;

import java.util.List;

/** A command that only a connection with {@code replication=database} accepts. */
public sealed interface ReplicationCommand {
  /** IDENTIFY_SYSTEM. */
  record IdentifySystem() implements ReplicationCommand {}

  /** What CREATE_REPLICATION_SLOT does with the snapshot after which the slot begins. */
  enum SnapshotAction {
    EXPORT,
    USE,
    NOTHING
  }

  /** CREATE_REPLICATION_SLOT. */
  record CreateSlot(String name, boolean isTemporary, String plugin, SnapshotAction action)
      implements ReplicationCommand {}

  /** DROP_REPLICATION_SLOT. */
  record DropSlot(String name, boolean waitsForOwner) implements ReplicationCommand {}

  /** START_REPLICATION, with the options of {@code pgoutput}. */
  record StartReplication(
      String slotName, long lsn, List<String> publicationNames, boolean isBinary)
      implements ReplicationCommand {}
}
