/** Owns the paced, resumable transfer of snapshots between replicas. */
@NullMarked
package dev.muro.replica.host.snapshot;

import org.jspecify.annotations.NullMarked;
