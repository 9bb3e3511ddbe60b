package dev.muro.catalog;

/**
 * The text of COMMENT ON.
 *
 * @param objectName the name of a relation, type or schema, or the signature of a routine
 * @param member a column's index or the name of a constraint or trigger; empty for other kinds
 */
public record ObjectComment(Kind kind, String objectName, String member, String text)
    implements SchemaObject {
  /** What a comment describes. */
  public enum Kind {
    RELATION,
    COLUMN,
    CONSTRAINT,
    ROUTINE,
    TYPE,
    SCHEMA,
    TRIGGER
  }

  public boolean hasSameTarget(ObjectComment other) {
    return kind == other.kind && objectName.equals(other.objectName) && member.equals(other.member);
  }

  /** Returns whether {@code catalog} has the object that this describes. */
  public boolean hasTargetIn(Catalog catalog) {
    return switch (kind) {
      case RELATION -> catalog.containsName(objectName);
      case COLUMN ->
          catalog.views().containsKey(objectName)
              || SchemaObjects.hasColumn(catalog, objectName, Integer.parseInt(member));
      case CONSTRAINT ->
          catalog
              .findTable(objectName)
              .filter(table -> table.listConstraintNames().contains(member))
              .isPresent();
      case TRIGGER -> Triggers.findTrigger(catalog, objectName, member).isPresent();
      case ROUTINE -> catalog.findRoutine(objectName).isPresent();
      case TYPE -> UserType.findType(catalog, objectName).isPresent();
      case SCHEMA -> Schemas.isUserSchema(catalog, objectName);
    };
  }
}
