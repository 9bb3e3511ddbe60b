package dev.muro.planner.physical;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.types.expr.Expression;
import java.util.List;
import java.util.Map;

/**
 * What a plan reads from one index of a table, and where.
 *
 * @param keySpaceId the index; a scan reads the clustered one
 * @param columns the columns that are filtered or output
 * @param filter the predicates on the table, over its columns
 * @param rowCount the rows read, before the filter
 * @param copiesByGroup the node that serves each group of the index, or of the scanned parts
 */
public record TableAccess(
    int tableId,
    int keySpaceId,
    boolean isScan,
    List<Integer> columns,
    Expression filter,
    double rowCount,
    Map<GroupId, NodeId> copiesByGroup) {}
