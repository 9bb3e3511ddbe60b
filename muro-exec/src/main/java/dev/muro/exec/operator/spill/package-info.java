/** Owns temporary files and the collections that spill to them. */
@NullMarked
package dev.muro.exec.operator.spill;

import org.jspecify.annotations.NullMarked;
