package dev.muro.sql.plan;

import dev.muro.catalog.Catalog;
import java.util.function.Consumer;

/** A change of a catalog's schema objects, which checks their existence when it is applied. */
@FunctionalInterface
public interface CatalogEdit {
  Catalog applyTo(Catalog catalog, Consumer<BoundStatement.Notice> notices);
}
