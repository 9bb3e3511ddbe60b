/** Owns the creation, the stored state and the removal of a node's replicas. */
@NullMarked
package dev.muro.replica.host.lifecycle;

import org.jspecify.annotations.NullMarked;
