/** Floating-point functions whose results are identical on all machines. */
@NullMarked
package dev.muro.types.math;

import org.jspecify.annotations.NullMarked;
