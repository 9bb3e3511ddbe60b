package dev.muro.schema.rewrite;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.RewriteTarget;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;

/** A layout change that the cluster has chosen by itself, for the catalog {@code planned}. */
record PlannedChange(LayoutChange change, Catalog planned) {
  /** The catalog's lock may have waited for a migration of the same tables. */
  RewriteTarget applyTo(Catalog locked) {
    if (!change.hasSameMeaning(planned, locked)) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "table \"" + change.tableName() + "\" has changed since its layout was chosen");
    }
    return RewriteTarget.of(locked.applyLayoutChange(change));
  }
}
