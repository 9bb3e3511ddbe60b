/** Owns the checks that keep a restarted or outdated replica from contradicting its group. */
@NullMarked
package dev.muro.replica.host.recovery;

import org.jspecify.annotations.NullMarked;
