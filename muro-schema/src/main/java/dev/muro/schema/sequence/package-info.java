/** Owns the allocation of sequence values. */
@NullMarked
package dev.muro.schema.sequence;

import org.jspecify.annotations.NullMarked;
