/** Owns the statistics of executed statements, and plans them again for hypothetical layouts. */
@NullMarked
package dev.muro.planner.workload;

import org.jspecify.annotations.NullMarked;
