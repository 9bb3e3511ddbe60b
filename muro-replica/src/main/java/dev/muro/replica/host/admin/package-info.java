/** Owns splits, merges, replica changes and the other requests to a group's leader. */
@NullMarked
package dev.muro.replica.host.admin;

import org.jspecify.annotations.NullMarked;
