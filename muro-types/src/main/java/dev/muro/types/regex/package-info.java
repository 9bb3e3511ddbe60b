/** Parses and matches regular expressions by PostgreSQL's rules. */
@NullMarked
package dev.muro.types.regex;

import org.jspecify.annotations.NullMarked;
