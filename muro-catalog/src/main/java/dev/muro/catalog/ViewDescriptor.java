package dev.muro.catalog;

import dev.muro.types.SqlType;
import java.util.List;

/**
 * A view. Each statement that reads it binds {@code sql} again.
 *
 * @param dependencies the names of the tables, views and sequences, and the signatures of the
 *     functions, that {@code sql} names
 */
public record ViewDescriptor(
    String name,
    String sql,
    List<String> columnNames,
    List<SqlType> columnTypes,
    List<String> dependencies) {}
