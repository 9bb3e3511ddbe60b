package dev.muro.schema.lease;

import dev.muro.catalog.ViewDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Futures;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.util.List;

/**
 * Orders a change of a view after the writers that have read it without meeting a fence. Each view
 * has a key in the system group, so a writer delays no other schema change. All methods block.
 */
public final class ViewLocks {
  private ViewLocks() {}

  /** Adds {@code views} to the reads of {@code transaction}, whose read policy must lock. */
  public static void lockForReading(KvTransaction transaction, List<ViewDescriptor> views) {
    Futures.await(transaction.read(createRequests(listKeys(views))));
  }

  /** Waits for the readers of {@code views}, and invalidates those that lose their locks. */
  public static void recordChange(
      KvTransaction transaction, List<ViewDescriptor> views, long version) {
    List<Bytes> keys = listKeys(views);
    if (!keys.isEmpty()) {
      Futures.await(transaction.readForUpdate(createRequests(keys)));
      keys.forEach(key -> transaction.put(key, new BytesWriter().writeLong(version).toBytes()));
    }
  }

  private static List<Bytes> listKeys(List<ViewDescriptor> views) {
    return views.stream()
        .map(view -> SystemKeys.createViewLockKey(view.name()))
        .distinct()
        .sorted()
        .toList();
  }

  private static List<ReadRequest> createRequests(List<Bytes> keys) {
    return keys.stream().<ReadRequest>map(ReadRequest.Get::new).toList();
  }
}
