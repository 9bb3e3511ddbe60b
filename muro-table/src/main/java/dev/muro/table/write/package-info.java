/** Owns the writing of rows and index entries, and the checks of constraints. */
@NullMarked
package dev.muro.table.write;

import org.jspecify.annotations.NullMarked;
