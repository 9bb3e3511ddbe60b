package dev.muro.planner.workload;

import dev.muro.common.Bytes;
import dev.muro.types.SqlType;
import java.util.List;

/**
 * What is needed to plan a query again, on any node.
 *
 * @param sql the text of its latest planned execution, with constants
 * @param evaluationContext that execution's encoded parameters and time zone, without settings
 */
public record RecordedStatement(
    String sql, List<SqlType> parameterTypes, Bytes evaluationContext) {}
