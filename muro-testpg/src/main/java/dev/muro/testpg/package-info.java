/** Owns the PostgreSQL server that tests compare results with. */
@NullMarked
package dev.muro.testpg;

import org.jspecify.annotations.NullMarked;
