/** Owns the comparison of Muro with PostgreSQL and DuckDB on one machine. */
@NullMarked
package dev.muro.cli.compare;

import org.jspecify.annotations.NullMarked;
