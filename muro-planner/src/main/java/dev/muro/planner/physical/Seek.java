package dev.muro.planner.physical;

import dev.muro.types.expr.Expression;
import java.util.List;

/**
 * One way to find rows of a table through an index.
 *
 * @param residual the conjuncts that the rows of {@code match} must satisfy, in evaluation order
 * @param rowCount the estimated rows of {@code match}, for one outer row
 */
record Seek(IndexMatch match, List<Expression> residual, double rowCount) {}
