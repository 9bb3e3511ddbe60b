package dev.muro.exec;

import java.util.List;
import java.util.function.Supplier;

/**
 * What one execution of a distributed query measured.
 *
 * @param planFormatter returns its operators with their rows, times and nodes, as EXPLAIN ANALYZE
 *     prints them, or nothing once the plan has left the cache
 */
public record QueryMeasurement(long wideAreaBytes, Supplier<List<String>> planFormatter) {}
