package dev.muro.catalog;

import dev.muro.catalog.access.AccessControl;

/** An object of the schema other than a table or a view. {@link SchemaObjects} changes them. */
public sealed interface SchemaObject
    permits SequenceDescriptor,
        RoutineDescriptor,
        ObjectComment,
        EnumDescriptor,
        TablePlacement,
        RelationOid,
        InstalledExtension,
        RowRewrite,
        SuspendedCounter,
        SchemaObject.Access,
        TriggerDescriptor {
  /** The roles and grants. A catalog has at most one. */
  record Access(AccessControl control) implements SchemaObject {}
}
