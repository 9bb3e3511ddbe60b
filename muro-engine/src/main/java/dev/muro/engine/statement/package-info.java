/** Owns bound statements and their classification. */
@NullMarked
package dev.muro.engine.statement;

import org.jspecify.annotations.NullMarked;
