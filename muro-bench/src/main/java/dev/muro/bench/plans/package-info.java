/** Owns the comparison of the planner's choices and predictions with measured executions. */
@NullMarked
package dev.muro.bench.plans;

import org.jspecify.annotations.NullMarked;
