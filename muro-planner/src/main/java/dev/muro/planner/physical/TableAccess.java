package dev.muro.planner.physical;

import dev.muro.types.expr.Expression;
import java.util.List;

/**
 * What a plan reads from one index of a table.
 *
 * @param keySpaceId the index; a scan reads the clustered one
 * @param columns the columns that are filtered or output
 * @param filter the predicates on the table, over its columns
 * @param rowCount the rows read, before the filter
 */
public record TableAccess(
    int tableId,
    int keySpaceId,
    boolean isScan,
    List<Integer> columns,
    Expression filter,
    double rowCount) {}
