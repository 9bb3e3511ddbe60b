/** Owns mirrors, which cache the rows of a group whose lease another node of the site holds. */
@NullMarked
package dev.muro.txn.server.mirror;

import org.jspecify.annotations.NullMarked;
