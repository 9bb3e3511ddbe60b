/** Owns the job that verifies stored files and has damaged nodes repaired. */
@NullMarked
package dev.muro.server.scrub;

import org.jspecify.annotations.NullMarked;
