/** The names that statements look up in a catalog, and the rule that validates them in another. */
package dev.muro.catalog.dependency;
