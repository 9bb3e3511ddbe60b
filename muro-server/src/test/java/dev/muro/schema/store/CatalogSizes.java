package dev.muro.schema.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;

public final class CatalogSizes {
  private CatalogSizes() {}

  /**
   * Returns the size in which nodes store and send {@code catalog}, which must decode unchanged.
   */
  public static int measureStoredBytes(Catalog catalog) {
    Bytes encoded = StoredCatalog.EMPTY.withCatalog(catalog).encode();
    assertThat(StoredCatalog.decode(encoded).catalog()).isEqualTo(catalog);
    return encoded.length();
  }
}
