package dev.muro.catalog;

/**
 * The OID of a relation, or of an object with one of {@link ObjectKeys}, unless that derives from
 * its name.
 */
public record RelationOid(String relationName, long oid) implements SchemaObject {}
