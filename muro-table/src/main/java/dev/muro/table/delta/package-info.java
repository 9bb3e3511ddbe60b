/** Owns the updates that a row's leader evaluates: deltas, escrow and row programs. */
@NullMarked
package dev.muro.table.delta;

import org.jspecify.annotations.NullMarked;
