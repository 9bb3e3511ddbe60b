/** Owns roles, owners and grants, and the rules by which they permit a statement. */
@NullMarked
package dev.muro.catalog.access;

import org.jspecify.annotations.NullMarked;
