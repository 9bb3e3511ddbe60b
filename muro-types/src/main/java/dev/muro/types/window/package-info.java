/** Owns the description of window function calls and their evaluation over one partition. */
@NullMarked
package dev.muro.types.window;

import org.jspecify.annotations.NullMarked;
