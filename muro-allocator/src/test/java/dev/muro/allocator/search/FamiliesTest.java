package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Span;
import java.util.List;
import java.util.Map;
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
}
