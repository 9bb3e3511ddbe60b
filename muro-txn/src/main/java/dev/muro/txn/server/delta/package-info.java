/** Owns the admission and the reservations of deltas at a leader. */
@NullMarked
package dev.muro.txn.server.delta;

import org.jspecify.annotations.NullMarked;
