/** Owns the procedures of the schema {@code muro}, by which operators direct the allocator. */
@NullMarked
package dev.muro.server.admin;

import org.jspecify.annotations.NullMarked;
