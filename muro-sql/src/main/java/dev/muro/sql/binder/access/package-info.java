/**
 * Owns the statements that change roles and grants, and the privileges that schema changes need.
 */
@NullMarked
package dev.muro.sql.binder.access;

import org.jspecify.annotations.NullMarked;
