/**
 * Owns the evaluation of expressions over column batches. Kernels handle common operators on longs;
 * everything else, and every error, comes from the row evaluator.
 */
@NullMarked
package dev.muro.exec.kernel;

import org.jspecify.annotations.NullMarked;
