package dev.muro.sql.binder.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.UserType;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.AccessChange.TargetKind;
import dev.muro.sql.ast.AccessChange.Targets;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.ddl.ObjectBinder;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionValues;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Finds the objects that a statement names. */
record ObjectResolver(AccessContext context) {
  /** Fails if one of {@code targets} does not exist, or is of another kind. */
  List<SecuredObject> resolveTargets(Targets targets) {
    if (!targets.isWholeSchema()) {
      return targets.names().stream().map(name -> resolveObject(targets.kind(), name)).toList();
    }
    targets.names().forEach(name -> checkUserSchema(name.name().name()));
    return SecuredObject.collectObjects(context.getCatalog()).stream()
        .filter(object -> hasKind(object, targets.kind()))
        .filter(
            object ->
                targets.names().stream()
                    .anyMatch(
                        name ->
                            name.name()
                                .name()
                                .equals(Schemas.getSchema(context.getCatalog(), object.name()))))
        .toList();
  }

  void checkUserSchema(String name) {
    context.binding().getNames().checkSchemaExists(name);
    if (SearchPath.isBuiltInSchema(name) || name.startsWith(SearchPath.TEMPORARY_SCHEMA)) {
      throw SqlErrors.createUnsupported("a privilege in the schema " + name);
    }
  }

  private SecuredObject resolveObject(TargetKind kind, Statement.ObjectName name) {
    context.binding().getNames().checkSchemaExists(name.name().schema());
    SecuredObject object =
        findObject(kind, name)
            .orElseThrow(
                () ->
                    switch (kind) {
                      case TABLE, VIEW, SEQUENCE ->
                          NameResolver.createUndefinedRelationError(name.name());
                      case FUNCTION, PROCEDURE, ROUTINE ->
                          ObjectBinder.createUndefinedError(
                              Statement.ObjectKind.FUNCTION, name.name().name());
                      case TYPE, SCHEMA ->
                          ObjectBinder.createUndefinedError(
                              Statement.ObjectKind.valueOf(kind.name()), name.name().name());
                      case DATABASE ->
                          new MuroException(
                              SqlState.INVALID_CATALOG_NAME,
                              "database \"" + name.name() + "\" does not exist");
                    });
    if (!hasKind(object, kind)
        && !(kind == TargetKind.TABLE && object.kind() == SecuredObject.Kind.SEQUENCE)) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"" + name.name() + "\" is not a " + kind.name().toLowerCase(Locale.ROOT));
    }
    if (object.kind() == SecuredObject.Kind.TABLE
        && !object
            .name()
            .equals(context.binding().getNames().resolveRelation(name.name()).name())) {
      throw new MuroException(SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" is an index");
    }
    return object;
  }

  /** Returns the object {@code name} in the namespace of {@code kind}. */
  Optional<SecuredObject> findObject(TargetKind kind, Statement.ObjectName name) {
    String text = name.name().name();
    return switch (kind) {
      case TABLE, VIEW, SEQUENCE -> findRelation(name.name());
      case FUNCTION, PROCEDURE, ROUTINE ->
          new ObjectBinder(context.binding())
              .findAnyRoutine(context.getCatalog(), name)
              .map(SecuredObject::of);
      case TYPE ->
          Optional.of(context.binding().getNames().resolveTypeName(name.name()))
              .filter(NameResolver::isUserObject)
              .flatMap(resolved -> UserType.findType(context.getCatalog(), resolved.name()))
              .map(type -> new SecuredObject(SecuredObject.Kind.TYPE, type.name()));
      case SCHEMA -> {
        checkUserSchema(text);
        yield Optional.of(SecuredObject.ofSchema(text));
      }
      case DATABASE ->
          Optional.of(SecuredObject.DATABASE)
              .filter(
                  _ -> text.equals(context.session().getSettings().get(SessionValues.DATABASE)));
    };
  }

  /** An index stands for its table. */
  Optional<SecuredObject> findRelation(QualifiedName name) {
    NameResolver names = context.binding().getNames();
    QualifiedName resolved = names.resolveRelation(name);
    if (NameResolver.isSystemRelation(resolved) || names.findSystemView(resolved) != null) {
      throw SqlErrors.createUnsupported("a privilege on the system relation " + resolved);
    }
    return NameResolver.isUserObject(resolved)
            && context.getCatalog().containsSettledName(resolved.name())
        ? Optional.of(SecuredObject.ofRelation(context.getCatalog(), resolved.name()))
        : Optional.empty();
  }

  private boolean hasKind(SecuredObject object, TargetKind kind) {
    Catalog catalog = context.getCatalog();
    return switch (kind) {
      case VIEW -> catalog.views().containsKey(object.name());
      case ROUTINE -> object.kind() == SecuredObject.Kind.FUNCTION;
      case FUNCTION, PROCEDURE ->
          object.kind() == SecuredObject.Kind.FUNCTION
              && catalog.findRoutine(object.name()).orElseThrow().isProcedure()
                  == (kind == TargetKind.PROCEDURE);
      case TABLE, SEQUENCE, TYPE, SCHEMA, DATABASE -> object.kind().name().equals(kind.name());
    };
  }
}
