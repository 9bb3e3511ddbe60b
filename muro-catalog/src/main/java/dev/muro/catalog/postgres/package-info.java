/** Describes a catalog in the terms of PostgreSQL's system catalog. */
package dev.muro.catalog.postgres;
