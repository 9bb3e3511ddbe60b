/**
 * Owns the decisions that need the planner: column groups, slices, clustering paths, and the copies
 * that analytic queries would use. No I/O; deterministic.
 */
@NullMarked
package dev.muro.allocator.design;

import org.jspecify.annotations.NullMarked;
