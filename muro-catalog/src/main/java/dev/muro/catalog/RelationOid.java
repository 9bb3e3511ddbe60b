package dev.muro.catalog;

/** The OID of a table or view, if it differs from the one that derives from its name. */
public record RelationOid(String relationName, long oid) implements SchemaObject {}
