/** Owns the join operators. */
@NullMarked
package dev.muro.exec.operator.join;

import org.jspecify.annotations.NullMarked;
