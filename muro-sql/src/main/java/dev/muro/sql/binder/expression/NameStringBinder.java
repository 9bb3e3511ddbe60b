package dev.muro.sql.binder.expression;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CompositeDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.UserType;
import dev.muro.catalog.dependency.Dependency;
import dev.muro.catalog.postgres.BaseTable;
import dev.muro.catalog.postgres.BuiltInRows;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.catalog.postgres.TypeOids;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.query.Relation;
import dev.muro.sql.binder.query.SystemCatalogBinder;
import dev.muro.sql.binder.routine.VariableScope;
import dev.muro.types.EnumType;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Identifiers;
import dev.muro.types.NameString;
import dev.muro.types.NamedOid;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.StoredNames;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import dev.muro.types.function.GatewayFunctions;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Binds the strings that name objects. As in PostgreSQL, a literal is resolved when its statement
 * is bound, and any other string by the search path of each evaluation.
 */
record NameStringBinder(BindContext context) {
  /** Returns the arguments of {@code call}, a sequence function. A constant name must exist. */
  List<Expression> bindSequenceArguments(Expr.Call call, ExpressionBinder binder) {
    Expr name = call.arguments().getFirst();
    if (name instanceof Expr.Cast(Expr operand, TypeName type) && type.name().equals("regclass")) {
      name = operand;
    }
    return Relation.concatenate(
        List.of(bindSequenceName(name, binder)),
        binder.bindAll(call.arguments().subList(1, call.arguments().size())));
  }

  private Expression bindSequenceName(Expr argument, ExpressionBinder binder) {
    if (argument instanceof Expr.StringLiteral literal) {
      String name = context.getNames().resolveSequence(literal.value()).name();
      context.getNames().requireSchemaUsage(name);
      context.getNamedRelations().add(name);
      context.editViewDefinition(definition -> definition.recordRelationLiteral(literal, name));
      return binder.bind(new Expr.StringLiteral(Identifiers.quoteIfNeeded(name)));
    }
    context.getNames().addDependency(Dependency.of(BaseTable.RELATIONS));
    Expression value = binder.bind(argument);
    if (value.type().kind() == TypeKind.OID || value.type().kind() == TypeKind.REGCLASS) {
      value =
          context
              .getBuilder()
              .cast(
                  new SystemCatalogBinder(context).castValue(value, SqlType.of(TypeKind.REGCLASS)),
                  SqlType.TEXT);
    }
    // Any other type fails when the function is resolved.
    return Casts.canCast(value.type().kind(), TypeKind.TEXT, CastContext.IMPLICIT)
        ? GatewayFunctions.buildSequenceLookup(
            context.getBuilder().coerce(value, SqlType.TEXT, CastContext.IMPLICIT))
        : value;
  }

  /**
   * Returns the cast of {@code literal} to {@code type}, such as regclass. The object must exist.
   */
  Expression bindObjectLiteral(Expr.StringLiteral literal, SqlType type, ExpressionBinder binder) {
    // A stored literal stays valid when its routine gets an overload.
    if (type.kind() == TypeKind.REGPROC && !context.isInViewText()) {
      if (!context.isSchemaChange()) {
        return new SystemCatalogBinder(context)
            .castValue(Expression.Constant.of(literal.value(), SqlType.TEXT), type);
      }
      new PostgresCatalog(context.getNames().getCatalog(), Map.of(), null)
          .checkSingleRoutine(literal.value(), context.getNames().getRelationPath());
    }
    boolean isRelation = type.kind() == TypeKind.REGCLASS;
    Expression cast =
        new SystemCatalogBinder(context)
            .castValue(
                binder.bind(
                    isRelation
                        ? resolveRelationLiteral(literal)
                        : qualifyTemporaryType(literal, type)),
                type);
    context.editViewDefinition(definition -> definition.recordObjectLiteral(literal, type.kind()));
    if (!isRelation && context.isSchemaChange() && !context.isInViewText()) {
      var _ =
          Expressions.evaluate(
              cast,
              PostgresCatalog.attachCatalog(
                  EvaluationContext.EMPTY, context.getNames().getCatalog()));
    }
    return cast;
  }

  /** The path that the cast of {@code literal} to {@code type} keeps has no temporary schema. */
  private Expr.StringLiteral qualifyTemporaryType(Expr.StringLiteral literal, SqlType type) {
    String schema = context.getNames().getRelationPath().temporarySchema();
    NameString name = NameString.tryParse(literal.value().replaceFirst("\\[]$", ""));
    if (type.kind() != TypeKind.REGTYPE
        || schema == null
        || name == null
        || name.schema() != null) {
      return literal;
    }
    Catalog catalog = context.getNames().getCatalog();
    Predicate<String> hasType =
        candidate -> {
          String storedName = StoredNames.join(candidate, name.name());
          return catalog.findTable(storedName).isPresent()
              || catalog.views().containsKey(storedName)
              || UserType.findType(catalog, storedName).isPresent();
        };
    return schema.equals(context.getNames().getRelationPath().findSchema(hasType))
        ? new Expr.StringLiteral(Identifiers.quoteIfNeeded(schema) + "." + literal.value())
        : literal;
  }

  /** Returns {@code literal} with its relation's present name. */
  private Expr.StringLiteral resolveRelationLiteral(Expr.StringLiteral literal) {
    NameString original = NameString.tryParse(literal.value());
    if (original == null || literal.value().matches("-|[0-9]+")) {
      return literal;
    }
    QualifiedName resolved = context.getNames().resolveRelation(original);
    boolean isStored = context.isInViewText() || context.isSchemaChange();
    if (NameResolver.isUserObject(resolved)) {
      Catalog catalog = context.getNames().getCatalog();
      if (original.schema() == null
          && !catalog.containsName(resolved.name())
          && BuiltInRows.isIndexName(original.name())) {
        return new Expr.StringLiteral(
            new NameString(SearchPath.SYSTEM_SCHEMA, original.name()).toSql());
      }
      if (!catalog.containsName(resolved.name())
          && !(UserType.findType(catalog, resolved.name()).orElse(null)
              instanceof CompositeDescriptor)) {
        context.requireCreatedRelation(resolved.name());
      } else if (isStored) {
        context.getNamedRelations().add(resolved.name());
      }
    }
    if (!NameResolver.isUserObject(resolved)) {
      return literal;
    }
    context.editViewDefinition(
        definition -> definition.recordRelationLiteral(literal, resolved.name()));
    return new Expr.StringLiteral(
        Schemas.splitName(context.getNames().getCatalog(), resolved.name()).toSql());
  }

  /**
   * Returns {@code type}, a result of {@code pg_typeof}, so that the name of a user's type is
   * qualified where the reader's path does not find it. A check or default cannot read the catalog
   * for that.
   */
  Expression qualifyTypeName(Expr.Call call, Expression result) {
    Expression type =
        Expressions.rewrite(
            useDeclaredType(call.arguments().getFirst(), result), this::useCatalogOid);
    boolean mayBeHidden =
        context.isInViewText()
            || !(context.isSchemaChange()
                || (context.getNames().getSearchPath().includesUserSchema()
                    && Schemas.listCreatedNames(context.getNames().getCatalog()).isEmpty()));
    return mayBeHidden && Expressions.containsNode(type, this::isUserTypeOid)
        ? new SystemCatalogBinder(context)
            .castValue(context.getBuilder().cast(type, SqlType.of(TypeKind.OID)), type.type())
        : type;
  }

  /** A routine holds a variable of a composite type as an unnamed row. */
  private Expression useDeclaredType(Expr argument, Expression result) {
    VariableScope variables = context.getVariables();
    SqlType declared =
        variables != null && argument instanceof Expr.Column name
            ? variables.findDeclaredType(name)
            : null;
    if (declared == null) {
      return result;
    }
    return Expressions.rewrite(
        result,
        node ->
            node instanceof Expression.Constant constant
                    && node.type().kind() == TypeKind.REGTYPE
                    && constant.getValue() instanceof NamedOid type
                    && type.oid() == TypeKind.RECORD.getOid()
                ? context
                    .getBuilder()
                    .buildFunction("pg_typeof", List.of(Expression.Constant.of(null, declared)))
                : node);
  }

  /** Gives a constant regtype the OID that the system catalog has for the name. */
  private Expression useCatalogOid(Expression node) {
    if (!(node instanceof Expression.Constant constant
        && node.type().kind() == TypeKind.REGTYPE
        && constant.getValue() instanceof NamedOid value)) {
      return node;
    }
    Integer oid = findCatalogOid(value);
    return oid == null
        ? node
        : Expression.Constant.of(new NamedOid(oid + (value.oid() & 1), value.name()), node.type());
  }

  private boolean isUserTypeOid(Expression node) {
    return node instanceof Expression.Constant constant
        && node.type().kind() == TypeKind.REGTYPE
        && constant.getValue() instanceof NamedOid value
        && (value.oid() >= EnumType.FIRST_OID || findCatalogOid(value) != null);
  }

  private @Nullable Integer findCatalogOid(NamedOid type) {
    return SqlType.findByOid((int) type.oid()).isPresent()
        ? null
        : new TypeOids(context.getNames().getCatalog())
            .findOid(type.name().replaceFirst("\\[]$", ""));
  }
}
