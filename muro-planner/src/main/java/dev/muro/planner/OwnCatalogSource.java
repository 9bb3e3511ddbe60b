package dev.muro.planner;

import dev.muro.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/** The schema changes that have followed the catalog of a running statement. */
public interface OwnCatalogSource {
  /** Returns the catalog with the transaction's own changes, or null if there are none. */
  @Nullable Catalog findOwnCatalog();

  /** Returns a catalog with every change that has returned to its client. May block. */
  Catalog awaitNewestCatalog();
}
