package dev.muro.allocator.design;

import dev.muro.common.SiteId;
import dev.muro.planner.workload.RecordedStatement;

/**
 * How often the clients of {@code origin} run a statement, and how many rows it returns or changes.
 */
public record StatementRate(
    SiteId origin,
    RecordedStatement statement,
    boolean isAnalytic,
    double executionsPerSecond,
    double rowsPerSecond) {}
