/** Owns SQL transactions and the catalog version that each uses. */
@NullMarked
package dev.muro.engine.transaction;

import org.jspecify.annotations.NullMarked;
