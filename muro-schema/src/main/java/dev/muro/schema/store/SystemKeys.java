package dev.muro.schema.store;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.schema.rewrite.DroppedColumnEraser;
import java.util.HexFormat;
import java.util.List;

/** The keys in the system group. */
public final class SystemKeys {
  /** The prefix of the allocator's move records. */
  public static final Bytes MOVE_PREFIX = StorageKeys.createKey(2, Bytes.EMPTY);

  /** The whole {@link StoredCatalog}. Its lock serializes schema changes. */
  public static final Bytes CATALOG = StorageKeys.createKey(1, Bytes.ofUtf8("catalog"));

  /** The cluster's member record. */
  public static final Bytes MEMBERSHIP = StorageKeys.createKey(1, Bytes.ofUtf8("membership"));

  /** The catalog's version alone, which is cheap to poll. */
  public static final Bytes CATALOG_VERSION = StorageKeys.createKey(1, Bytes.ofUtf8("version"));

  /** The next key space that a bulk load can reserve. */
  public static final Bytes RESERVED_KEY_SPACES =
      StorageKeys.createKey(1, Bytes.ofUtf8("reserved"));

  /** The records of {@link DroppedSpanCollector}, in the order of their versions. */
  public static final Span DROPPED_SPANS =
      new Span(createDroppedSpansKey(0), createDroppedSpansKey(Long.MAX_VALUE));

  /** The keys of {@link #createJoinTokenKey}. */
  public static final Span JOIN_TOKENS =
      new Span(createJoinTokenKey(Bytes.EMPTY), StorageKeys.createKey(1, Bytes.ofUtf8("join!")));

  /** The queues of the advisory locks. */
  public static final Span ADVISORY_LOCKS =
      Span.ofPrefix(StorageKeys.createKey(1, Bytes.ofUtf8("advisory lock ")));

  /** The leases under which nodes hold advisory locks. */
  public static final Span ADVISORY_LEASES =
      Span.ofPrefix(StorageKeys.createKey(1, Bytes.ofUtf8("advisory lease ")));

  /** The records of the replication slots. */
  public static final Span SLOTS = Span.ofPrefix(createSlotKey(""));

  /** By job or slot, a catalog version whose key spaces must not be cleared. */
  static final Span CLEARING_HOLDS = Span.ofPrefix(StorageKeys.createKey(1, Bytes.ofUtf8("hold ")));

  /** Where a restore keeps the backup's {@link #CATALOG} until all rows are written. */
  public static final Bytes RESTORED_CATALOG =
      StorageKeys.createKey(1, Bytes.ofUtf8("restored catalog"));

  /** The warnings of the last restore that has succeeded. */
  public static final Bytes RESTORE_WARNINGS =
      StorageKeys.createKey(1, Bytes.ofUtf8("restore warnings"));

  /** The keys that belong to the database, and not to the cluster that stores it. */
  public static final List<Span> DATABASE_SPANS =
      List.of(
          Span.ofKey(CATALOG),
          Span.ofKey(RESERVED_KEY_SPACES),
          Span.ofPrefix(createBatchKey("")),
          Span.ofPrefix(StorageKeys.createKey(1, Bytes.ofUtf8("sequence "))));

  private SystemKeys() {}

  /** Returns the key in {@link #CLEARING_HOLDS} of a job. */
  public static Bytes createHoldKey(long jobId) {
    return new BytesWriter().writeRaw(CLEARING_HOLDS.start()).writeLong(jobId).toBytes();
  }

  /** Returns the key of the spans that the catalog of {@code version} has dropped. */
  public static Bytes createDroppedSpansKey(long version) {
    return StorageKeys.createKey(1, Bytes.ofUtf8("dropped " + HexFormat.of().toHexDigits(version)));
  }

  /**
   * Returns the key of the spans that a bulk load has reserved for the catalog of {@code version}.
   */
  static Bytes createReservationKey(long version, int firstKeySpaceId) {
    return createDroppedSpansKey(version).concat(Bytes.ofUtf8(" " + firstKeySpaceId));
  }

  /** Returns the key that locks a view. Names share 65,536 keys, which need no deletion. */
  public static Bytes createViewLockKey(String viewName) {
    return StorageKeys.createKey(1, Bytes.ofUtf8("view " + (viewName.hashCode() & 0xffff)));
  }

  /**
   * Returns the key that the load locks which lays out the table {@code tableId}. It has no value.
   */
  public static Bytes createFirstLoadKey(int tableId) {
    return StorageKeys.createKey(1, Bytes.ofUtf8("first load " + tableId));
  }

  /** Returns the key of the unspent join token whose secret has {@code secretHash}. */
  public static Bytes createJoinTokenKey(Bytes secretHash) {
    return StorageKeys.createKey(1, Bytes.ofUtf8("join ").concat(secretHash));
  }

  /** Returns the key of the replication slot {@code name}. */
  public static Bytes createSlotKey(String name) {
    return StorageKeys.createKey(1, Bytes.ofUtf8("slot " + name));
  }

  /** Returns the key of the state of the batch {@code name}. */
  public static Bytes createBatchKey(String name) {
    return StorageKeys.createKey(1, Bytes.ofUtf8("batch " + name));
  }

  /** Returns the key of the progress of a rewrite's pass in stored formats 1 to 3. */
  public static Bytes createCheckpointKey(long rewriteId) {
    return StorageKeys.createKey(1, Bytes.ofUtf8("checkpoint " + rewriteId));
  }

  /** Returns the key of the settings of a rewrite's session in stored formats 2 and 3. */
  public static Bytes createSessionKey(long rewriteId) {
    return StorageKeys.createKey(1, Bytes.ofUtf8("session " + rewriteId));
  }

  /** Returns the key of the progress of {@link DroppedColumnEraser} in a table. */
  public static Bytes createErasureKey(int tableId) {
    return StorageKeys.createKey(1, Bytes.ofUtf8("erasure " + tableId));
  }

  /** Returns the key of a sequence's counter in stored formats 1 to 3. It is only read. */
  public static Bytes createLegacyCounterKey(long counterId) {
    return StorageKeys.createKey(1, Bytes.ofUtf8("sequence " + counterId));
  }
}
