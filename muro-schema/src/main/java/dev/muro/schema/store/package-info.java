/** Owns the stored catalog and each node's cache of it. */
@NullMarked
package dev.muro.schema.store;

import org.jspecify.annotations.NullMarked;
