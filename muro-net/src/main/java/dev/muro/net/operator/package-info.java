/**
 * Owns the operator channel: one request and one response over TLS on a node's peer port. It needs
 * neither a member's key nor any replica group.
 */
@NullMarked
package dev.muro.net.operator;

import org.jspecify.annotations.NullMarked;
