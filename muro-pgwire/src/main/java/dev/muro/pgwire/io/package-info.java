/**
 * Owns the clients' sockets and the threads that carry their sessions. journal/sql-port-io.md
 * compares this model with the alternatives.
 */
@NullMarked
package dev.muro.pgwire.io;

import org.jspecify.annotations.NullMarked;
