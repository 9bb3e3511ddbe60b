/** Owns the JUnit extension for tests of open bugs, and the ports of test clusters. */
@NullMarked
package dev.muro.testing;

import org.jspecify.annotations.NullMarked;
