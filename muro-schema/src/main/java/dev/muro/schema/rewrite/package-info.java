/** Owns online rewrites of tables and indexes. */
@NullMarked
package dev.muro.schema.rewrite;

import org.jspecify.annotations.NullMarked;
