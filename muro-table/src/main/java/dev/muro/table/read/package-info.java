/** Owns the reading of rows through indexes, column groups and slices. */
@NullMarked
package dev.muro.table.read;

import org.jspecify.annotations.NullMarked;
