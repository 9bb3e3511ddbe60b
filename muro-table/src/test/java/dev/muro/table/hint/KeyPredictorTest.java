package dev.muro.table.hint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDefinition;
import dev.muro.common.Bytes;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

public class KeyPredictorTest {
  /** Shops have a global key; the key of an order contains that of its shop. */
  public static final Catalog CATALOG =
      Catalog.EMPTY
          .createTable(defineTable("cities", List.of(0), null), _ -> 0)
          .createTable(defineTable("shops", List.of(0), "cities"), _ -> 0)
          .createTable(defineTable("orders", List.of(0, 1), "shops"), _ -> 0);

  @Test
  void rootKeyNeedsNoHint() {
    assertThat(predictKey(KeyHints.NONE, "cities", 3L)).isEqualTo(createKey("cities", 3L));
  }

  @Test
  void hintSuppliesThePath() {
    KeyHints hints = _ -> KeyCodec.encode(3L, 70L);

    assertThat(predictKey(hints, "shops", 70L)).isEqualTo(createKey("shops", 3L, 70L));
    assertThat(predictKey(hints, "orders", 5L, 70L)).isEqualTo(createKey("orders", 3L, 70L, 5L));
  }

  @Test
  void missingHintOrHintOfAnotherRowPredictsNothing() {
    assertThat(predictKey(KeyHints.NONE, "shops", 70L)).isNull();
    assertThat(predictKey(_ -> KeyCodec.encode(3L, 71L), "shops", 70L)).isNull();
  }

  private static Bytes predictKey(KeyHints hints, String table, Object... primaryKey) {
    return new KeyPredictor(CATALOG, hints)
        .predictKey(CATALOG.getTable(table), List.of(primaryKey));
  }

  private static Bytes createKey(String table, Object... suffix) {
    return StorageKeys.createKey(CATALOG.getTable(table).id(), KeyCodec.encode(suffix));
  }

  private static TableDefinition defineTable(String name, List<Integer> primaryKey, String parent) {
    return new TableDefinition(
        name,
        Stream.of("id", "parent_id")
            .map(column -> new ColumnDescriptor(column, SqlType.INT8, true, null, false))
            .toList(),
        new TableDefinition.KeyDefinition(name + "_pkey", primaryKey),
        List.of(),
        Stream.ofNullable(parent)
            .map(
                target ->
                    new TableDefinition.ForeignKeyDefinition(
                        name + "_fkey", List.of(1), target, List.of()))
            .toList(),
        List.of());
  }
}
