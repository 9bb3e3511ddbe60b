package dev.muro.catalog.dependency;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.EnumTypes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogReadSetTest {
  private static final Catalog WITH_ENUM =
      EnumTypes.createEnum(Catalog.EMPTY, "hue", List.of("red")).withVersion(100);

  private final CatalogReadSet reads = new CatalogReadSet();

  @Test
  void absentNameConflictsOnlyWithAnObjectOfItsKind() {
    reads.addReads(Catalog.EMPTY, List.of(new Dependency(Dependency.Kind.RELATION, "hue")));
    assertThat(reads.isUnchangedIn(WITH_ENUM)).isTrue();
    reads.addReads(Catalog.EMPTY, List.of(new Dependency(Dependency.Kind.IDENTIFIER, "hue")));
    assertThat(reads.isUnchangedIn(WITH_ENUM)).isFalse();
  }

  @Test
  void tooManyNamesConflictWithEveryChange() {
    reads.addReads(
        Catalog.EMPTY,
        Dependencies.ofRelations(IntStream.range(0, 10_000).mapToObj(index -> "t" + index))
            .getEntries());
    assertThat(reads.isEmpty()).isFalse();
    assertThat(reads.isUnchangedIn(Catalog.EMPTY)).isTrue();
    assertThat(reads.isUnchangedIn(WITH_ENUM)).isFalse();
  }
}
