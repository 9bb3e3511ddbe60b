/** Owns the hints that predict a row's storage key from a key of a global index. */
@NullMarked
package dev.muro.table.hint;

import org.jspecify.annotations.NullMarked;
