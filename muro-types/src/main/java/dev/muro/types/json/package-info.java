/**
 * Owns the values of json and jsonb: parsing, canonical text, order and conversion from SQL values.
 */
@NullMarked
package dev.muro.types.json;

import org.jspecify.annotations.NullMarked;
