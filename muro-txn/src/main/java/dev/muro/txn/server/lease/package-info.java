/** Owns read leases, at their leader and at their holders. */
@NullMarked
package dev.muro.txn.server.lease;

import org.jspecify.annotations.NullMarked;
