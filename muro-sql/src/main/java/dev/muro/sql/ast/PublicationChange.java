package dev.muro.sql.ast;

import java.util.List;
import java.util.Map;

/** A statement about publications. Its permissions are checked while it is applied. */
public sealed interface PublicationChange extends AccessChange.Replication {
  /** The objects after FOR, ADD, SET or DROP. */
  record Members(boolean isAllTables, List<String> schemas, List<Table> tables) {}

  /** A table, whose {@code columns} are empty without a column list. */
  record Table(QualifiedName name, List<String> columns) {}

  /** How ALTER PUBLICATION changes the members. */
  enum Action {
    ADD,
    SET,
    DROP
  }

  /** CREATE PUBLICATION. */
  record Create(String name, Members members, Map<String, String> options)
      implements PublicationChange {}

  /** ALTER PUBLICATION with tables or schemas. */
  record AlterMembers(String name, Action action, Members members) implements PublicationChange {}

  /** ALTER PUBLICATION ... SET (...). */
  record SetOptions(String name, Map<String, String> options) implements PublicationChange {}

  /** ALTER PUBLICATION ... RENAME TO. */
  record Rename(String name, String newName) implements PublicationChange {}

  /** ALTER PUBLICATION ... OWNER TO. */
  record SetOwner(String name, AccessChange.RoleName owner) implements PublicationChange {}

  /** DROP PUBLICATION. */
  record Drop(List<String> names, boolean ifExists) implements PublicationChange {}
}
