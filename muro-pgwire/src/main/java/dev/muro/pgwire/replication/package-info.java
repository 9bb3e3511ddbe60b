/**
 * The grammar of the replication protocol's commands, and its exchange of changes and positions.
 */
@NullMarked
package dev.muro.pgwire.replication;

import org.jspecify.annotations.NullMarked;
