/** Owns the endpoints of a node's HTTP port. */
@NullMarked
package dev.muro.server.http;

import org.jspecify.annotations.NullMarked;
