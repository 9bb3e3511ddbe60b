/** Owns the operators that read tables and indexes. */
@NullMarked
package dev.muro.exec.operator.scan;

import org.jspecify.annotations.NullMarked;
