package dev.muro.types;

import java.util.OptionalLong;

/** A snapshot that SET TRANSACTION SNAPSHOT accepts as {@code id} until its transaction ends. */
public record ExportedSnapshot(String id, long timestamp) {
  /** A transaction whose snapshot can be shared. Its methods may block. */
  public interface Source {
    /** Exports the snapshot, which it opens if necessary. Fails with 25001 if it holds locks. */
    ExportedSnapshot exportSnapshot();

    /** Returns the timestamp of the snapshot, if the transaction has one and holds no locks. */
    OptionalLong findSnapshotTimestamp();
  }
}
