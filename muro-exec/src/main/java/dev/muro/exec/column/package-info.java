/** Owns column batches: their representation in memory, their hashes and their encoding. */
@NullMarked
package dev.muro.exec.column;

import org.jspecify.annotations.NullMarked;
