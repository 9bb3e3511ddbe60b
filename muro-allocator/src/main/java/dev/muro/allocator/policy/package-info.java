/** Owns what operators can tell the allocator: settings, constraints and announced peaks. */
@NullMarked
package dev.muro.allocator.policy;

import org.jspecify.annotations.NullMarked;
