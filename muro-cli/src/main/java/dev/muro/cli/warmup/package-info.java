/** Has the JVM compile the paths of short transactions before a node reports ready. */
@NullMarked
package dev.muro.cli.warmup;

import org.jspecify.annotations.NullMarked;
