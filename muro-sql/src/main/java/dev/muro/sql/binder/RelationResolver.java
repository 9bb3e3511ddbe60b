package dev.muro.sql.binder;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.EnumDescriptor;
import dev.muro.catalog.EnumTypes;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.binder.ddl.ObjectBinder;
import dev.muro.sql.plan.SystemView;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Resolves relation names. User tables are in the schema {@code public}. */
public record RelationResolver(Catalog catalog, List<SystemView> systemViews) {
  private static final String USER_SCHEMA = "public";

  public @Nullable SystemView findSystemView(QualifiedName name) {
    String schema = Objects.requireNonNullElse(name.schema(), "pg_catalog");
    return systemViews.stream()
        .filter(view -> view.schema().equals(schema) && view.name().equals(name.name()))
        .findFirst()
        .orElse(null);
  }

  public @Nullable ViewDescriptor findView(QualifiedName name) {
    return isInUserSchema(name) ? catalog.views().get(name.name()) : null;
  }

  public SqlType resolveType(TypeName type) {
    if (type.name().endsWith("[]")) {
      return resolveType(
              new TypeName(type.name().substring(0, type.name().length() - 2), type.modifiers()))
          .getArrayType();
    }
    return EnumTypes.findEnum(catalog, type.name())
        .map(EnumDescriptor::toSqlType)
        .orElseGet(() -> SqlType.resolveName(type.name(), type.modifiers()));
  }

  /** Returns {@code type} with the labels that its enum type, if it has one, has in the catalog. */
  SqlType refreshLabels(SqlType type) {
    return type.enumType() == null
        ? type
        : catalog.listObjects(EnumDescriptor.class).stream()
            .map(EnumDescriptor::toEnumType)
            .filter(candidate -> candidate.isUsedBy(type))
            .findFirst()
            .map(type::refreshLabels)
            .orElseThrow(
                () ->
                    ObjectBinder.createUndefinedError(Statement.ObjectKind.TYPE, type.toString()));
  }

  public TableDescriptor resolveTable(QualifiedName name) {
    if (findView(name) != null) {
      throw SqlErrors.createUnsupported("use of view " + name + " as a table");
    }
    if (findSystemView(name) != null) {
      throw new MuroException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a table");
    }
    TableDescriptor table =
        isInUserSchema(name) ? catalog.findTable(name.name()).orElse(null) : null;
    if (table != null) {
      return table;
    }
    if (name.toString().startsWith("pg_") || "information_schema".equals(name.schema())) {
      throw SqlErrors.createUnsupported("system catalog " + name);
    }
    throw new MuroException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
  }

  /** Returns the unqualified name of a table or index that a schema change creates or drops. */
  public static String getUserObjectName(QualifiedName name) {
    if (!isInUserSchema(name)) {
      throw SqlErrors.createUnsupported("schema change outside the schema " + USER_SCHEMA);
    }
    return name.name();
  }

  static boolean isInUserSchema(QualifiedName name) {
    return name.schema() == null || name.schema().equals(USER_SCHEMA);
  }
}
