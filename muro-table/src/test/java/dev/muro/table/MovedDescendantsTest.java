package dev.muro.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.hint.KeyPredictorTest;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.types.EvaluationContext;
import dev.muro.types.KeyCodec;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MovedDescendantsTest {
  private static final int ORDER_COUNT = 5000;

  private final MemoryTransaction stored = new MemoryTransaction();
  private int unmovedRowCount;
  private int maxUnmovedRowCount;

  @Test
  void descendantsMoveOnePageAtATime() {
    Catalog catalog = KeyPredictorTest.CATALOG;
    TableDescriptor orders = catalog.getTable("orders");
    KvTransaction transaction =
        (KvTransaction)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {KvTransaction.class},
                (_, method, arguments) -> countRows(method, arguments));
    TableWriter writer =
        new TableWriter(
            catalog, transaction, KeyHints.NONE, EvaluationContext.EMPTY, DeferredChecks.NONE);
    List<Object[]> shops = Collections.singletonList(new Object[] {7L, 1L, null});
    writer.insertRows(
        catalog.getTable("cities"),
        List.of(new Object[] {1L, 0L, null}, new Object[] {2L, 0L, null}));
    writer.insertRows(catalog.getTable("shops"), shops);
    writer.insertRows(
        orders,
        LongStream.range(0, ORDER_COUNT).mapToObj(id -> new Object[] {id, 7L, null}).toList());

    writer.updateRows(
        catalog.getTable("shops"), shops, Collections.singletonList(new Object[] {7L, 2L, null}));

    assertThat(stored.listEntries(orders.getClusteredIndex().getSpan()))
        .hasSize(ORDER_COUNT)
        .allMatch(entry -> StorageKeys.getSuffix(entry.key()).startsWith(KeyCodec.encode(2L, 7L)));
    assertThat(maxUnmovedRowCount).isLessThan(ORDER_COUNT / 2);
  }

  private Object countRows(Method method, Object[] arguments) throws ReflectiveOperationException {
    if (method.getName().equals("delete")) {
      unmovedRowCount--;
    } else if (arguments[0] instanceof List<?> requests
        && !requests.isEmpty()
        && requests.getFirst() instanceof ReadRequest.Scan scan) {
      unmovedRowCount += stored.read(List.of(scan)).join().getFirst().rows().size();
      maxUnmovedRowCount = Math.max(maxUnmovedRowCount, unmovedRowCount);
    }
    return method.invoke(stored, arguments);
  }
}
