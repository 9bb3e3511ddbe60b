package dev.muro.sql.binder.ddl;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.EnumDescriptor;
import dev.muro.catalog.EnumTypes;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.SequenceOptions;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.routine.BuiltInFunctions;
import dev.muro.types.SearchPath;
import dev.muro.types.TypeKind;
import dev.muro.types.function.SystemRelations;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the objects that a schema change creates, alters or drops, and rejects those of the
 * system. Whether a user's object exists is checked when the change is applied.
 */
record TargetResolver(NameResolver names) {
  /** Returns the name in {@code public} of the new object {@code name}. */
  String resolveNewName(QualifiedName name) {
    List<String> schemas =
        name.schema() == null ? names.getSearchPath().schemas() : List.of(name.schema());
    if (schemas.isEmpty()) {
      throw new MuroException(
          SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in");
    }
    return switch (schemas.getFirst()) {
      case SearchPath.USER_SCHEMA -> name.name();
      case SearchPath.SYSTEM_SCHEMA ->
          throw new MuroException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied to create \"pg_catalog." + name.name() + "\"");
      case SearchPath.TEMPORARY_SCHEMA -> throw createOtherSchemaError();
      default -> {
        SearchPath.checkSchemaExists(name.schema());
        throw createOtherSchemaError();
      }
    };
  }

  /**
   * Returns the relation {@code name} in {@code public}, or without a schema if the path lacks that
   * or the qualifier names no schema.
   */
  QualifiedName resolveRelation(QualifiedName name) {
    QualifiedName resolved = names.resolveRelation(name);
    if (NameResolver.isSystemRelation(resolved)) {
      throw SystemRelations.isView(requireNonNull(resolved.schema()), resolved.name())
          ? new MuroException(SqlState.WRONG_OBJECT_TYPE, "\"" + resolved + "\" is a system view")
          : new MuroException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied: \"" + resolved + "\" is a system catalog");
    }
    return SearchPath.isMissingSchema(name.schema())
        ? new QualifiedName(null, name.name())
        : checkSchema(resolved);
  }

  /** Returns the name in {@code public} of the relation {@code name}, or fails with 42P01. */
  String requireRelation(QualifiedName name) {
    SearchPath.checkSchemaExists(name.schema());
    if (!NameResolver.isUserObject(resolveRelation(name))) {
      throw NameResolver.createUndefinedRelationError(name);
    }
    return name.name();
  }

  /** Returns {@code options}, or fails with 42P01 if the path hides the table of their OWNED BY. */
  SequenceOptions checkOwner(SequenceOptions options) {
    if (options.ownedBy() != null && !options.ownedBy().isEmpty()) {
      var _ = requireRelation(QualifiedName.ofColumnOwner(options.ownedBy()));
    }
    return options;
  }

  /** Returns the enum {@code name}, if it exists. Fails with 2BP01 for a built-in type. */
  Optional<EnumDescriptor> findEnum(QualifiedName name) {
    QualifiedName resolved = names.resolveTypeName(name);
    if (name.schema() == null && SearchPath.SYSTEM_SCHEMA.equals(resolved.schema())) {
      throw createBuiltInError("type " + name);
    }
    return NameResolver.isUserObject(checkSchema(resolved))
        ? EnumTypes.findEnum(names.getCatalog(), name.name())
        : Optional.empty();
  }

  /**
   * Returns the routine {@code name} with {@code parameters}, or the only one of that name if they
   * are null. Fails with 2BP01 if a built-in function hides it.
   */
  Optional<RoutineDescriptor> findRoutine(
      QualifiedName name, @Nullable List<RoutineDescriptor.Parameter> parameters) {
    List<RoutineDescriptor> matches =
        names.listRoutines(checkSchema(name)).stream()
            .filter(
                routine ->
                    parameters == null
                        || routine
                            .getSignature()
                            .equals(RoutineDescriptor.formatSignature(name.name(), parameters)))
            .toList();
    boolean isUnique = matches.size() <= 1;
    if (matches.size() == 1 && name.schema() == null && !matches.getFirst().isProcedure()) {
      List<TypeKind> kinds =
          matches.getFirst().listCallParameters().stream()
              .map(parameter -> parameter.type().kind())
              .toList();
      List<List<TypeKind>> signatures = BuiltInFunctions.listSignatures(name.name());
      isUnique = parameters != null || signatures.stream().allMatch(kinds::equals);
      if (isUnique && names.prefersBuiltInFunctions() && signatures.contains(kinds)) {
        throw createBuiltInError("function " + matches.getFirst().getSignature());
      }
    }
    if (!isUnique) {
      throw new MuroException(
          SqlState.AMBIGUOUS_FUNCTION, "routine name \"" + name + "\" is not unique");
    }
    return matches.stream().findFirst();
  }

  private static QualifiedName checkSchema(QualifiedName name) {
    if (name.schema() != null
        && !NameResolver.isUserObject(name)
        && !SearchPath.isMissingSchema(name.schema())) {
      throw createOtherSchemaError();
    }
    return name;
  }

  private static MuroException createOtherSchemaError() {
    return SqlErrors.createUnsupported(
        "schema change outside the schema " + SearchPath.USER_SCHEMA);
  }

  private static MuroException createBuiltInError(String subject) {
    return new MuroException(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot change "
            + subject
            + " because it is required by the database system; qualify a user's object with public");
  }
}
