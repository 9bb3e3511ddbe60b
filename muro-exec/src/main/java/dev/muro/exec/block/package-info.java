/**
 * Owns the column blocks: a columnar cache of a node's stored rows, kept exact by the keys that
 * were written since each block was built. It is derived from the store and may be dropped at any
 * time.
 */
@NullMarked
package dev.muro.exec.block;

import org.jspecify.annotations.NullMarked;
