/** Measures and limits what all work on a node uses together: time, memory and queues. */
@NullMarked
package dev.muro.common.resource;

import org.jspecify.annotations.NullMarked;
