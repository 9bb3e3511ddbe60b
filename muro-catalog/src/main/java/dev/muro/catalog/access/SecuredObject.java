package dev.muro.catalog.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Publication;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.UserType;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.SearchPath;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * An object with an owner.
 *
 * @param name a routine's signature, and empty for the one database
 */
public record SecuredObject(Kind kind, String name) {
  public static final SecuredObject PUBLIC_SCHEMA =
      new SecuredObject(Kind.SCHEMA, SearchPath.USER_SCHEMA);
  public static final SecuredObject DATABASE = new SecuredObject(Kind.DATABASE, "");

  /** {@code TABLE} includes views. Only superusers can use a {@code SYSTEM} view or procedure. */
  public enum Kind {
    TABLE,
    SEQUENCE,
    FUNCTION,
    TYPE,
    SCHEMA,
    DATABASE,
    SYSTEM,
    PUBLICATION;

    public List<Privilege> listPrivileges() {
      return switch (this) {
        case TABLE -> List.copyOf(EnumSet.range(Privilege.INSERT, Privilege.TRIGGER));
        case SEQUENCE -> List.of(Privilege.SELECT, Privilege.UPDATE, Privilege.USAGE);
        case FUNCTION -> List.of(Privilege.EXECUTE);
        case SCHEMA -> List.of(Privilege.USAGE, Privilege.CREATE);
        case DATABASE -> List.of(Privilege.CREATE, Privilege.TEMPORARY, Privilege.CONNECT);
        case TYPE, SYSTEM, PUBLICATION -> List.of();
      };
    }

    /** Returns what every role has on a new object. */
    List<Privilege> listPublicPrivileges() {
      return switch (this) {
        case FUNCTION -> List.of(Privilege.EXECUTE);
        case SCHEMA -> List.of(Privilege.USAGE);
        case DATABASE -> List.of(Privilege.TEMPORARY, Privilege.CONNECT);
        case TABLE, SEQUENCE, TYPE, SYSTEM, PUBLICATION -> List.of();
      };
    }
  }

  public static SecuredObject ofSchema(String name) {
    return new SecuredObject(Kind.SCHEMA, name);
  }

  public static SecuredObject ofPublication(String name) {
    return new SecuredObject(Kind.PUBLICATION, name);
  }

  public static SecuredObject ofTable(String name) {
    return new SecuredObject(Kind.TABLE, name);
  }

  public static SecuredObject of(RoutineDescriptor routine) {
    return new SecuredObject(Kind.FUNCTION, routine.getSignature());
  }

  public static SecuredObject of(SequenceDescriptor sequence) {
    return new SecuredObject(Kind.SEQUENCE, sequence.name());
  }

  /** Returns the table, view or sequence {@code name}, or the table of that index. */
  public static SecuredObject ofRelation(Catalog catalog, String name) {
    return catalog
        .findSequence(name)
        .map(SecuredObject::of)
        .orElseGet(
            () ->
                ofTable(
                    catalog
                        .findIndex(name)
                        .map(index -> catalog.getOwner(index).name())
                        .orElse(name)));
  }

  public static Set<SecuredObject> collectObjects(Catalog catalog) {
    Set<SecuredObject> objects = new LinkedHashSet<>(List.of(PUBLIC_SCHEMA, DATABASE));
    catalog.tables().values().forEach(table -> objects.add(ofTable(table.name())));
    catalog.views().keySet().forEach(name -> objects.add(ofTable(name)));
    catalog.listObjects(SequenceDescriptor.class).forEach(sequence -> objects.add(of(sequence)));
    catalog.listObjects(RoutineDescriptor.class).forEach(routine -> objects.add(of(routine)));
    UserType.listTypes(catalog)
        .forEach(type -> objects.add(new SecuredObject(Kind.TYPE, type.name())));
    Schemas.listCreatedNames(catalog).forEach(name -> objects.add(ofSchema(name)));
    catalog
        .listObjects(Publication.class)
        .forEach(publication -> objects.add(ofPublication(publication.name())));
    return objects;
  }

  boolean isTableOrRoutineOf(Catalog catalog) {
    return kind == Kind.FUNCTION
        ? catalog.findRoutine(name).isPresent()
        : kind == Kind.TABLE
            && (catalog.views().containsKey(name) || catalog.findTable(name).isPresent());
  }

  /** Returns the index of a column of this table or view, or fails with 42703. */
  public int getColumnIndex(Catalog catalog, String columnName) {
    ViewDescriptor view = catalog.views().get(name);
    int index =
        view == null
            ? catalog.getTable(name).getColumnIndex(columnName)
            : view.columnNames().indexOf(columnName);
    if (index < 0) {
      throw new MuroException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist".formatted(columnName, name));
    }
    return index;
  }

  @Override
  public String toString() {
    return kind == Kind.SYSTEM ? name : (kind.name().toLowerCase(Locale.ROOT) + " " + name).strip();
  }
}
