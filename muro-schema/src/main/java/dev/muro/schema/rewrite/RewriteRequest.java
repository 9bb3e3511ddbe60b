package dev.muro.schema.rewrite;

import dev.muro.catalog.LayoutChange;
import org.jspecify.annotations.Nullable;

/**
 * The components of the same names of a {@link dev.muro.catalog.RewriteJob} that is to be started.
 */
record RewriteRequest(
    String tableName, String reason, boolean isAutomatic, @Nullable LayoutChange layoutChange) {}
