/**
 * Owns which cluster a node and its data belong to: the stored identity, the replicated member
 * record, and both sides of the operator's commands that change them.
 */
@NullMarked
package dev.muro.server.membership;

import org.jspecify.annotations.NullMarked;
