/** The scenarios in which several sites use the same rows, each run under several layouts. */
@NullMarked
package dev.muro.bench.sharing;

import org.jspecify.annotations.NullMarked;
