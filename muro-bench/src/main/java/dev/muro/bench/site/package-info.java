/** Runs with one generator per site: their barrier, their common clock and their record files. */
@NullMarked
package dev.muro.bench.site;

import org.jspecify.annotations.NullMarked;
