package dev.muro.sql.binder.ddl;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.UserType;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.SequenceOptions;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.routine.BuiltInFunctions;
import dev.muro.sql.plan.BoundStatement;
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
    return names.isMissingSchema(name.schema())
        ? new QualifiedName(null, name.name())
        : checkSchema(resolved);
  }

  /** Returns the stored name of the relation {@code name}, or fails with 42P01. */
  String requireRelation(QualifiedName name) {
    names.checkSchemaExists(name.schema());
    QualifiedName resolved = resolveRelation(name);
    if (!NameResolver.isUserObject(resolved)) {
      throw NameResolver.createUndefinedRelationError(name);
    }
    return resolved.name();
  }

  /** Returns {@code options} with the stored name of the table in their OWNED BY. */
  SequenceOptions resolveOwner(SequenceOptions options) {
    List<String> ownedBy = options.ownedBy();
    return ownedBy == null || ownedBy.isEmpty()
        ? options
        : new SequenceOptions(
            options.numbers(),
            options.type(),
            options.cycles(),
            List.of(requireRelation(QualifiedName.ofColumnOwner(ownedBy)), ownedBy.getLast()),
            options.sequenceName());
  }

  /** Returns the type {@code name}, if it exists. Fails with 2BP01 for a built-in type. */
  Optional<UserType> findType(QualifiedName name) {
    QualifiedName resolved = names.resolveTypeName(name);
    if (name.schema() == null && SearchPath.SYSTEM_SCHEMA.equals(resolved.schema())) {
      throw createBuiltInError("type " + name);
    }
    return NameResolver.isUserObject(checkSchema(resolved))
        ? UserType.findType(names.getCatalog(), resolved.name())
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
                            .equals(RoutineDescriptor.formatSignature(routine.name(), parameters)))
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

  BoundStatement.DropSchemas resolveSchemas(Statement.DropSchemas drop) {
    for (String name : drop.names()) {
      if (!drop.ifExists()) {
        names.checkSchemaExists(name);
      }
      if (SearchPath.isBuiltInSchema(name)
          || List.of(SearchPath.USER_SCHEMA, SearchPath.TEMPORARY_SCHEMA).contains(name)) {
        throw SqlErrors.createUnsupported("dropping the schema " + name);
      }
    }
    List<String> absentNames = drop.names().stream().filter(names::isMissingSchema).toList();
    return new BoundStatement.DropSchemas(
        drop.names().stream().filter(name -> !absentNames.contains(name)).distinct().toList(),
        absentNames,
        drop.cascade());
  }

  private static QualifiedName checkSchema(QualifiedName name) {
    if (name.schema() != null
        && !NameResolver.isUserObject(name)
        && SearchPath.isBuiltInSchema(name.schema())) {
      throw createOtherSchemaError();
    }
    return name;
  }

  private static MuroException createOtherSchemaError() {
    return SqlErrors.createUnsupported("a schema change in a built-in schema");
  }

  private static MuroException createBuiltInError(String subject) {
    return new MuroException(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot change "
            + subject
            + " because it is required by the database system; qualify a user's object with public");
  }
}
