/** Owns the benchmark of a distributed join with skewed keys and with a slow node. */
@NullMarked
package dev.muro.bench.skew;

import org.jspecify.annotations.NullMarked;
