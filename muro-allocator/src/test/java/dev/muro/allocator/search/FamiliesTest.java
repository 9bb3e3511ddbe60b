package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.SliceState;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FamiliesTest {
  @Test
  void onlyKeySpacesThatWereSplitOffBeforeTheirCommitAreUncommitted() {
    int id = Catalog.EMPTY.nextKeySpaceId();
    Span span = StorageKeys.createSpan(id);
    Families before = Families.of(Catalog.EMPTY, Map.of());
    Families after = Families.of(Catalog.EMPTY.raiseNextKeySpaceId(id + 1), Map.of());

    assertThat(before.holdsOnlyUncommittedTables(List.of(span))).isTrue();
    assertThat(after.holdsOnlyUncommittedTables(List.of(span))).isFalse();
    assertThat(before.holdsOnlyUncommittedTables(List.of(new Span(span.end(), Span.USER.end()))))
        .isFalse();
  }

  @Test
  void narrowSlicesOfAParentsRowsAreOneUnitWithoutTheirDocuments() {
    TableDefinition definition =
        new TableDefinition(
            "events",
            Stream.of("device", "id", "day", "document")
                .map(name -> new ColumnDescriptor(name, SqlType.INT8, true, null, false))
                .toList(),
            new TableDefinition.KeyDefinition("events_pkey", List.of(0, 1)),
            List.of(),
            List.of(),
            List.of());
    Catalog catalog =
        Catalog.EMPTY
            .createTable(definition, _ -> 0)
            .applyLayoutChange(
                new LayoutChange.Fragment(
                        "events", List.of(List.of(3)), 2, List.of(KeyCodec.encode(10L)))
                    .withSliceState(Bytes.EMPTY, SliceState.LISTED));
    TableDescriptor table = catalog.getTable("events");

    assertThat(Families.of(catalog, Map.of()).cutByUnit(List.of(Span.USER)))
        .containsOnlyKeys(
            table.id(), table.layout().getKeySpaceId(0, 1), table.layout().getKeySpaceId(1, 1));
  }
}
