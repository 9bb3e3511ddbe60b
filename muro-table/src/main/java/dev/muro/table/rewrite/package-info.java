/** Owns the shadows and the passes by which a table is rewritten online. */
@NullMarked
package dev.muro.table.rewrite;

import org.jspecify.annotations.NullMarked;
