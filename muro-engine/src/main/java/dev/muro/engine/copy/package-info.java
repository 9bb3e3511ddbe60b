/** Owns the insertion of the rows of COPY FROM. */
@NullMarked
package dev.muro.engine.copy;

import org.jspecify.annotations.NullMarked;
