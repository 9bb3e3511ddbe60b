/** Owns the JUnit extension for tests of open bugs. */
@NullMarked
package dev.muro.testing;

import org.jspecify.annotations.NullMarked;
