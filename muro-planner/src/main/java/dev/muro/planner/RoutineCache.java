package dev.muro.planner;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.TriggerFunctions;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.exec.routine.CompiledRoutine;
import dev.muro.exec.routine.EmbeddedStatement;
import dev.muro.sql.plan.SystemView;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The routines of one catalog, and the plans of their statements. Thread-safe. */
final class RoutineCache {
  /** Each DO statement adds a header and a routine, so the cache is emptied at this size. */
  private static final int MAX_TEXT_LENGTH = 2 << 20;

  /** The same for the plans, which views can make far larger than their text. */
  private static final long MAX_PLAN_BYTES = 32 << 20;

  private static final long PLAN_OVERHEAD_BYTES = 8 << 10;

  private record Key(String routineKey, SearchPath initialPath) {}

  /**
   * What a call must know of a routine before it can choose the search path.
   *
   * @param definerId the owner of a SECURITY DEFINER routine
   */
  record Header(RoutineDescriptor descriptor, @Nullable Integer definerId) {}

  private final Catalog catalog;
  private final Map<String, Header> headers = new ConcurrentHashMap<>();
  private final Map<Key, CompiledRoutine> routines = new ConcurrentHashMap<>();
  private final Map<EmbeddedStatement, PlanCache> plans = new ConcurrentHashMap<>();
  private final AtomicLong textLength = new AtomicLong();
  private final AtomicLong planBytes = new AtomicLong();

  RoutineCache(Catalog catalog) {
    this.catalog = catalog;
  }

  @SuppressWarnings(
      "ReferenceEquality") // The private catalog of a transaction has no version of its own.
  boolean belongsTo(Catalog other) {
    return catalog == other;
  }

  Catalog getCatalog() {
    return catalog;
  }

  Header getHeader(String routineKey) {
    Header header = headers.get(routineKey);
    if (header == null) {
      RoutineDescriptor descriptor = RoutineDescriptor.resolveKey(catalog, routineKey);
      reserveText(descriptor);
      SecuredObject declared =
          new SecuredObject(
              SecuredObject.Kind.FUNCTION, TriggerFunctions.getDeclaredSignature(routineKey));
      header =
          new Header(
              descriptor,
              descriptor.isSecurityDefiner() ? AccessControl.getOwnerId(catalog, declared) : null);
      headers.put(routineKey, header);
    }
    return header;
  }

  CompiledRoutine getRoutine(
      String routineKey, List<SystemView> systemViews, SearchPath initialPath) {
    Key key = new Key(routineKey, initialPath);
    CompiledRoutine routine = routines.get(key);
    if (routine == null) {
      RoutineDescriptor descriptor = getHeader(routineKey).descriptor();
      reserveText(descriptor);
      routine = new CompiledRoutine(descriptor, catalog, systemViews, initialPath);
      routines.put(key, routine);
    }
    return routine;
  }

  private void reserveText(RoutineDescriptor descriptor) {
    if (textLength.addAndGet(descriptor.body().length()) > MAX_TEXT_LENGTH
        || planBytes.get() > MAX_PLAN_BYTES) {
      planBytes.set(0);
      textLength.set(descriptor.body().length());
      headers.clear();
      routines.clear();
      plans.clear();
    }
  }

  StatementPlan getPlan(
      EmbeddedStatement statement, QueryEngine engine, EvaluationContext evaluation) {
    PlanCache cache = plans.get(statement);
    StatementPlan plan = cache == null ? null : cache.findPlan(engine, evaluation);
    if (plan == null) {
      // Each EXECUTE adds a plan.
      if (planBytes.addAndGet(
              cache == null ? PLAN_OVERHEAD_BYTES + statement.getBound().planHeapBytes() : 0)
          > 2 * MAX_PLAN_BYTES) {
        planBytes.set(0);
        routines.clear();
        plans.clear();
      }
      plan = engine.plan(statement.getBound(), catalog, true, evaluation);
      plans.computeIfAbsent(statement, _ -> new PlanCache()).addPlan(plan, evaluation);
    }
    return plan;
  }
}
