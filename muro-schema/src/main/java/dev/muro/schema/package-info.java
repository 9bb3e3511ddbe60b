/** Owns the execution of clients' schema changes. */
@NullMarked
package dev.muro.schema;

import org.jspecify.annotations.NullMarked;
