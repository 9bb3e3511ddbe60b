/**
 * Owns {@code muro tpcc}: a second schema on which to compare layouts. It is derived from TPC-C,
 * scaled down, and is no TPC result.
 */
@NullMarked
package dev.muro.bench.tpcc;

import org.jspecify.annotations.NullMarked;
