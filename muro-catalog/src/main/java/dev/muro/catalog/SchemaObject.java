package dev.muro.catalog;

import dev.muro.catalog.access.AccessControl;
import java.util.List;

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
        KeySpacePlacement,
        SchemaObject.ClearedVersion,
        SchemaObject.Replication {
  /** An object of logical replication. */
  sealed interface Replication extends SchemaObject
      permits Publication, ReplicaIdentity, RowRemoval {}

  /** A user's schema other than {@code public}. A temporary one needs no such object. */
  record Schema(String name) implements SchemaObject {}

  /** Marks a table with ON COMMIT DROP in the private catalog of its transaction. */
  record DroppedAtCommit(String tableName) implements SchemaObject {}

  /**
   * A restore, after which key spaces are used again, has cleared all rows and then fenced them
   * with {@code version}. So a copy without that fence has only rows of other tables.
   */
  record ClearedVersion(long version) implements SchemaObject {
    /** Returns {@code catalog} with {@code versions}, which are at most one, instead of its own. */
    public static Catalog replaceIn(Catalog catalog, List<ClearedVersion> versions) {
      return SchemaObjects.replaceObjects(
          catalog, ClearedVersion.class::isInstance, List.copyOf(versions));
    }
  }

  /** The roles and grants. A catalog has at most one. */
  record Access(AccessControl control) implements SchemaObject {}
}
