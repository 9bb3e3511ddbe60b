/** Owns a leader's side of commits: locks, prepares, staged writes and outcomes. */
@NullMarked
package dev.muro.txn.server.commit;

import org.jspecify.annotations.NullMarked;
