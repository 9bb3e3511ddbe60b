/**
 * Owns the recovery from lost majorities. The surviving nodes stop and report, a pure function
 * computes one plan, and each node installs it as its state in a new cluster. Nothing here runs on
 * the node loop, and all I/O blocks.
 */
@NullMarked
package dev.muro.replica.recovery;

import org.jspecify.annotations.NullMarked;
