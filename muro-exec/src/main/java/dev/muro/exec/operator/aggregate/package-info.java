/** Owns grouping, aggregation and window operators. */
@NullMarked
package dev.muro.exec.operator.aggregate;

import org.jspecify.annotations.NullMarked;
