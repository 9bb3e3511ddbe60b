/** Owns the path from a parsed statement to its plan, transaction and result. */
@NullMarked
package dev.muro.engine;

import org.jspecify.annotations.NullMarked;
