/** Owns the write-behind buffer, which holds applied batches until a thread writes them as one. */
@NullMarked
package dev.muro.storage.buffer;

import org.jspecify.annotations.NullMarked;
