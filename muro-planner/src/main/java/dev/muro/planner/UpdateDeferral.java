package dev.muro.planner;

import dev.muro.common.ClusterFeature;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.exec.plan.PlanNode;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.delta.DeferredUpdate;
import dev.muro.types.expr.Expression;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes the plans of statements that can run as a {@link DeferredUpdate}. */
final class UpdateDeferral {
  private UpdateDeferral() {}

  /** Returns the deferred form of {@code update}, whose source is {@code root}, or null. */
  static @Nullable DeferredUpdate compileUpdate(
      PlanningEnvironment environment, BoundStatement.Update update, PlanNode root) {
    List<Integer> wholeRow =
        IntStream.rangeClosed(0, update.table().columns().size()).boxed().toList();
    if (!update.returning().isEmpty()
        || !(root instanceof PlanNode.IndexSeek seek)
        || !seek.read().table().equals(update.table())
        || !seek.read().outputColumns().equals(wholeRow)) {
      return null;
    }
    IndexAccess access = seek.access();
    if (access.keys().size() != 1
        || access.arrayKeyIndex() >= 0
        || !access.hasPlainRanges()
        || access.lowerBound() != null
        || access.upperBound() != null) {
      return null;
    }
    Map<Integer, Expression> key = new LinkedHashMap<>();
    List<Expression> keyValues = access.keys().getFirst();
    for (int index = 0; index < keyValues.size(); index++) {
      key.put(access.index().columns().get(index), keyValues.get(index));
    }
    Map<Integer, Expression> assignments = new LinkedHashMap<>();
    update.assignments().forEach(entry -> assignments.put(entry.columnIndex(), entry.value()));
    DeferredUpdate deferred =
        DeferredUpdate.compile(
            environment.catalog(), update.table(), key, seek.read().filter(), assignments);
    // A locking clause at a node of the previous release locks only column group 0.
    return deferred == null
            || deferred.updatesFirstGroup()
            || environment.topology().isActive(ClusterFeature.FIXED_SIZE_GROUP_UPDATES)
        ? deferred
        : null;
  }
}
