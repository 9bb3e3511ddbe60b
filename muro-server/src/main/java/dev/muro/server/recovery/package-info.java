/** Owns the connection of a real node to a recovery from lost majorities. */
@NullMarked
package dev.muro.server.recovery;

import org.jspecify.annotations.NullMarked;
