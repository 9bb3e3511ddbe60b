/** Short queries that are compiled once, and run without operators. */
@NullMarked
package dev.muro.exec.program;

import org.jspecify.annotations.NullMarked;
