/** Owns the memory budgets of queries and their tasks. */
@NullMarked
package dev.muro.exec.operator.memory;

import org.jspecify.annotations.NullMarked;
