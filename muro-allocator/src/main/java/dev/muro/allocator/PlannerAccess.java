package dev.muro.allocator;

import dev.muro.catalog.Catalog;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.workload.StatementRegistry;
import java.util.function.Function;

/** The part of a node's SQL layer that the allocator uses. Both members are thread-safe. */
public record PlannerAccess(
    StatementRegistry statements, Function<Catalog, PlanningEnvironment> environments) {}
