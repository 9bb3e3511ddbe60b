package dev.muro.catalog;

/** An object of the schema other than a table or a view. {@link SchemaObjects} changes them. */
public sealed interface SchemaObject
    permits SequenceDescriptor,
        RoutineDescriptor,
        ObjectComment,
        EnumDescriptor,
        TablePlacement,
        RelationOid,
        RowRewrite,
        SuspendedCounter {}
