/** Owns subscriptions, the jobs that copy and follow the tables of a PostgreSQL server. */
@NullMarked
package dev.muro.subscription;

import org.jspecify.annotations.NullMarked;
