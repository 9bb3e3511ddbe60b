package dev.muro.planner;

import dev.muro.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/** The schema changes of the calling transaction, which can follow the start of an open cursor. */
public interface OwnCatalogSource {
  /** Returns the catalog with those changes, or null if there are none. */
  @Nullable Catalog findOwnCatalog();
}
