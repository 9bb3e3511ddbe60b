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
        TriggerDescriptor,
        SchemaObject.Schema,
        SchemaObject.DroppedAtCommit,
        CompositeDescriptor,
        DomainDescriptor,
        DataRemoval,
        KeySpacePlacement {
  /** A user's schema other than {@code public}. A temporary one needs no such object. */
  record Schema(String name) implements SchemaObject {}

  /** Marks a table with ON COMMIT DROP in the private catalog of its transaction. */
  record DroppedAtCommit(String tableName) implements SchemaObject {}

  /** The roles and grants. A catalog has at most one. */
  record Access(AccessControl control) implements SchemaObject {}
}
