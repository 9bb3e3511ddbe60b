/** Owns the proofs that a node's catalog is current. */
@NullMarked
package dev.muro.schema.lease;

import org.jspecify.annotations.NullMarked;
