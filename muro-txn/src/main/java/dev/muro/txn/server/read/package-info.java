/** Owns a replica's reads: snapshots, direct reads beside the node loop, and cache loads. */
@NullMarked
package dev.muro.txn.server.read;

import org.jspecify.annotations.NullMarked;
