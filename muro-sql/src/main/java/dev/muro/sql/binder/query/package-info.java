/** Owns the binding of queries and the translation of subqueries into joins. */
@NullMarked
package dev.muro.sql.binder.query;

import org.jspecify.annotations.NullMarked;
