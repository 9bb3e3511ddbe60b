package dev.muro.engine.feed;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.Transactions;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and changes the records of the slots, and their holds on dropped key spaces. Blocks. */
final class SlotStore {
  /** As in {@code max_replication_slots}. Each consumer costs the followers a share of a core. */
  static final int MAX_SLOT_COUNT = 64;

  private static final int MAX_NAME_LENGTH = 63;
  private static final Pattern NAME = Pattern.compile("[a-z0-9_]+");
  private static final List<ReadRequest> SCAN =
      List.of(new ReadRequest.Scan(SystemKeys.SLOTS, false, MAX_SLOT_COUNT, 1 << 20));

  private final FeedContext context;

  SlotStore(FeedContext context) {
    this.context = context;
  }

  List<ReplicationSlot> listSlots() {
    try (KvSnapshot snapshot =
        context.getClient().beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
      return decodeSlots(Futures.await(snapshot.read(SCAN)));
    }
  }

  private static List<ReplicationSlot> decodeSlots(List<ReadResult> results) {
    return results.getFirst().rows().stream()
        .map(row -> ReplicationSlot.CODEC.decode(row.value()))
        .toList();
  }

  /** Returns the slot {@code name}, or fails with 42704. */
  ReplicationSlot getSlot(String name) {
    return context
        .catalogs()
        .readFresh(SystemKeys.createSlotKey(name))
        .value()
        .map(ReplicationSlot.CODEC::decode)
        .orElseThrow(() -> createMissingError(name));
  }

  static MuroException createMissingError(String name) {
    return new MuroException(
        SqlState.UNDEFINED_OBJECT, "replication slot \"%s\" does not exist".formatted(name));
  }

  /** Stores the new {@code slot}, with a hold on all key spaces that are dropped from now on. */
  void insertSlot(ReplicationSlot slot) {
    checkName(slot.name());
    context
        .catalogs()
        .writeSystemKeys(
            transaction -> {
              List<ReplicationSlot> slots =
                  decodeSlots(Futures.await(transaction.readForUpdate(SCAN)));
              if (slots.stream().anyMatch(other -> other.name().equals(slot.name()))) {
                throw new MuroException(
                    SqlState.DUPLICATE_OBJECT,
                    "replication slot \"%s\" already exists".formatted(slot.name()));
              }
              if (slots.size() == MAX_SLOT_COUNT) {
                throw new MuroException(
                    SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                    "all %d replication slots are in use".formatted(MAX_SLOT_COUNT));
              }
              transaction.put(
                  SystemKeys.createSlotKey(slot.name()), ReplicationSlot.CODEC.encode(slot));
              putHold(transaction, slot, context.catalogs().getCache().getCatalog().version());
            });
  }

  private static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new MuroException(
          SqlState.INVALID_NAME,
          "replication slot name \"%s\" must consist of lower case letters, numbers and underscores"
              .formatted(name));
    }
    if (name.length() > MAX_NAME_LENGTH) {
      throw new MuroException(
          SqlState.NAME_TOO_LONG, "replication slot name \"%s\" is too long".formatted(name));
    }
  }

  /**
   * Replaces the record {@code expected} by {@code changed}, or deletes it if that is null. Returns
   * false if the record is no longer {@code expected}.
   */
  boolean replaceSlot(ReplicationSlot expected, @Nullable ReplicationSlot changed) {
    Long heldVersion =
        changed != null && changed.timestamp() > expected.timestamp()
            ? context.readCatalogVersion(changed.timestamp())
            : null;
    Bytes key = SystemKeys.createSlotKey(expected.name());
    return Transactions.runWithRetries(
            context.getClient(),
            KvClient.ANY_SCHEMA_VERSION,
            transaction -> {
              Bytes stored =
                  Futures.await(transaction.readForUpdate(List.of(new ReadRequest.Get(key))))
                      .getFirst()
                      .getValue();
              if (stored == null || !ReplicationSlot.CODEC.decode(stored).equals(expected)) {
                return false;
              }
              if (changed == null) {
                transaction.delete(key);
              } else {
                transaction.put(key, ReplicationSlot.CODEC.encode(changed));
              }
              if (changed == null || changed.lossReason() != null) {
                transaction.delete(SystemKeys.createHoldKey(expected.id()));
              } else if (heldVersion != null) {
                putHold(transaction, changed, heldVersion);
              }
              return true;
            })
        .value();
  }

  private static void putHold(KvTransaction transaction, ReplicationSlot slot, long version) {
    transaction.put(
        SystemKeys.createHoldKey(slot.id()), new BytesWriter().writeLong(version).toBytes());
  }
}
