/** Owns the binding of statements that modify rows. */
@NullMarked
package dev.muro.sql.binder.dml;

import org.jspecify.annotations.NullMarked;
