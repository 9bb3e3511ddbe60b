/**
 * Owns durable jobs: their records, ownership, resumption, and passes over the leaders of spans.
 */
@NullMarked
package dev.muro.jobs;

import org.jspecify.annotations.NullMarked;
