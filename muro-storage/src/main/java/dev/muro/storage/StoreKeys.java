package dev.muro.storage;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The layout of the store's key space. The first byte of a key selects its section.
 *
 * <pre>
 * 0x00 ...                          private to the store implementation
 * 0x01 name                         node record: never replicated
 * 0x02 group id                     replica record: descriptor and configuration
 * 0x02 group id, 0x00               applied index
 * 0x03 group id, key                group record: replicated, written by the state machine
 * 0x04 user key                     newest version
 * 0x05 escaped user key, ~timestamp older version
 * </pre>
 */
public final class StoreKeys {
  public static final byte NEWEST_VERSION_SECTION = 4;
  public static final byte HISTORY_SECTION = 5;

  /** The section byte and the key space. Keys that differ in these share no compacted file. */
  public static final int PARTITION_PREFIX_LENGTH = 1 + Integer.BYTES;

  private static final byte NODE_SECTION = 1;
  private static final byte REPLICA_SECTION = 2;
  private static final byte GROUP_SECTION = 3;
  private static final int GROUP_PREFIX_LENGTH = 1 + Long.BYTES;

  /** The replica records of all groups. */
  public static final Span REPLICA_RECORDS =
      new Span(Bytes.wrap(new byte[] {REPLICA_SECTION}), Bytes.wrap(new byte[] {GROUP_SECTION}));

  private StoreKeys() {}

  /** Returns the keys that share the section and the key space of {@code storeKey}. */
  public static Span getKeySpaceRange(Bytes storeKey) {
    return Span.ofPrefix(storeKey.slice(0, Math.min(storeKey.length(), PARTITION_PREFIX_LENGTH)));
  }

  /** Returns the store key of the node record {@code name}. */
  public static Bytes encodeNodeKey(Bytes name) {
    return Bytes.wrap(
        ByteBuffer.allocate(1 + name.length()).put(NODE_SECTION).put(name.unwrap()).array());
  }

  /** Returns the store key of the replica record of {@code groupId}. */
  public static Bytes encodeReplicaKey(GroupId groupId) {
    return encode(REPLICA_SECTION, groupId.value(), Bytes.EMPTY);
  }

  /** Returns the store key of the applied index of {@code groupId}, next to its replica record. */
  public static Bytes encodeAppliedPositionKey(GroupId groupId) {
    return encodeReplicaKey(groupId).successor();
  }

  /** Returns the range of the replica record and the applied index of {@code groupId}. */
  public static Span getReplicaRange(GroupId groupId) {
    return new Span(
        encodeReplicaKey(groupId), encode(REPLICA_SECTION, groupId.value() + 1, Bytes.EMPTY));
  }

  /** Returns the store key of the record {@code key} of {@code groupId}. */
  public static Bytes encodeGroupKey(GroupId groupId, Bytes key) {
    return encode(GROUP_SECTION, groupId.value(), key);
  }

  /** Returns the {@code key} argument from which {@link #encodeGroupKey} built {@code storeKey}. */
  public static Bytes decodeGroupKey(Bytes storeKey) {
    return Bytes.wrap(
        Arrays.copyOfRange(storeKey.unwrap(), GROUP_PREFIX_LENGTH, storeKey.length()));
  }

  /** Returns the range of all records of {@code groupId}. */
  public static Span getGroupRange(GroupId groupId) {
    return new Span(
        encodeGroupKey(groupId, Bytes.EMPTY),
        encode(GROUP_SECTION, groupId.value() + 1, Bytes.EMPTY));
  }

  /** Returns the range of the records of {@code groupId} whose keys lie in {@code keys}. */
  public static Span getGroupRange(GroupId groupId, Span keys) {
    return new Span(encodeGroupKey(groupId, keys.start()), encodeGroupKey(groupId, keys.end()));
  }

  private static Bytes encode(byte section, long groupId, Bytes key) {
    ByteBuffer buffer = ByteBuffer.allocate(GROUP_PREFIX_LENGTH + key.length());
    return Bytes.wrap(buffer.put(section).putLong(groupId).put(key.unwrap()).array());
  }
}
