package dev.muro.catalog.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.types.SearchPath;
import java.lang.ref.Reference;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SharedCatalogRowsTest {
  @Test
  void concurrentExecutionsShareTheirRowsButNotTheirSettings() {
    PostgresCatalog first = createCatalog(Catalog.EMPTY, "public", "first");
    PostgresCatalog second = createCatalog(Catalog.EMPTY, "public", "second");
    Object row = readFirstRole(first);

    assertThat(readFirstRole(second)).isSameAs(row);
    assertThat(second.readRows("SETTINGS").toString()).contains("second").doesNotContain("first");
    assertThat(readFirstRole(createCatalog(Catalog.EMPTY, "east", "first"))).isNotSameAs(row);
    assertThat(readFirstRole(createCatalog(Catalog.EMPTY.incrementVersion(), "public", "first")))
        .isNotSameAs(row);
    Reference.reachabilityFence(first);
  }

  private static PostgresCatalog createCatalog(Catalog catalog, String path, String client) {
    return new PostgresCatalog(
        catalog, Map.of(SearchPath.SETTING_NAME, path, "application_name", client), null);
  }

  private static Object readFirstRole(PostgresCatalog catalog) {
    return catalog.readRows("ROLES").get(0);
  }
}
