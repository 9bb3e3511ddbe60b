/**
 * Owns the parts of {@code muro recover}: its calls, its report and its checks of the new cluster.
 */
@NullMarked
package dev.muro.cli.recovery;

import org.jspecify.annotations.NullMarked;
