/** Owns the decisions about a history's slices: their bounds, and when and how they close. */
@NullMarked
package dev.muro.engine.slice;

import org.jspecify.annotations.NullMarked;
