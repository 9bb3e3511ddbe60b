/** Owns the binding of routine calls and of routines' variables. */
@NullMarked
package dev.muro.sql.binder.routine;

import org.jspecify.annotations.NullMarked;
