/** The web console: its logins, its JSON interface and its static files. */
@NullMarked
package dev.muro.server.console;

import org.jspecify.annotations.NullMarked;
