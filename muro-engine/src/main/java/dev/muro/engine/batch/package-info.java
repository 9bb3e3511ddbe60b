/**
 * Owns {@code muro.run_batch}: cutting a query's rows into stored chunks, and applying each once.
 */
@NullMarked
package dev.muro.engine.batch;

import org.jspecify.annotations.NullMarked;
