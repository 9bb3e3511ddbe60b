/** Owns the binding of schema changes and views. */
@NullMarked
package dev.muro.sql.binder.ddl;

import org.jspecify.annotations.NullMarked;
