/** Owns the binding and the comparison of scalar expressions. */
@NullMarked
package dev.muro.sql.binder.expression;

import org.jspecify.annotations.NullMarked;
