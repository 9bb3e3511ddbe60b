/** Loading and renewal of certificates. */
@NullMarked
package dev.muro.server.tls;

import org.jspecify.annotations.NullMarked;
