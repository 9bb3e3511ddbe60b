package dev.muro.sql.binder.ddl;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.DomainDescriptor;
import dev.muro.catalog.GeneratedNames;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.DomainStatement;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.ast.TableConstraint;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.expression.CompositeBinder;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.DomainType;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.CatalogFunctions;
import dev.muro.types.function.GatewayFunctions;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds CREATE DOMAIN and ALTER DOMAIN. */
record DomainBinder(BindContext context, SchemaBinder definitions) {
  BoundStatement.SchemaChange bindChange(DomainStatement statement) {
    return switch (statement) {
      case DomainStatement.Create create -> bindCreation(create);
      case DomainStatement.Alter(var name, var action) ->
          bindAction(new ObjectBinder(context).requireDomain(name), action);
    };
  }

  private BoundStatement.SchemaChange bindCreation(DomainStatement.Create create) {
    String name = context.getNames().resolveNewName(create.name());
    ObjectBinder.checkTypeName("a domain", name);
    SqlType baseType = context.getNames().resolveType(create.definition().type());
    if (baseType.rowType() != null) {
      throw SqlErrors.createUnsupported("a domain over the composite type " + baseType);
    }
    definitions.checkColumnType(baseType);
    DomainType domain =
        new DomainType(
            name,
            baseType,
            create.definition().notNull(),
            List.of(),
            baseType.domain() != null && baseType.isDomain()
                ? baseType.domain().defaultValue()
                : null);
    if (create.definition().defaultValue() != null) {
      domain = bindDefault(domain, create.definition().defaultValue());
    }
    for (TableConstraint constraint : create.constraints()) {
      domain = addCheck(domain, bindCheck(domain, constraint));
    }
    DomainDescriptor descriptor = new DomainDescriptor(domain);
    return new ObjectBinder(context).createType("CREATE DOMAIN", descriptor);
  }

  private BoundStatement.SchemaChange bindAction(DomainType domain, TableAction action) {
    return switch (action) {
      case TableAction.SetDefault set ->
          createChange(bindDefault(domain, set.value()), false, List.of());
      case TableAction.SetNotNull set ->
          createChange(
              domain.withConstraints(set.notNull(), domain.checks()),
              set.notNull() && !domain.notNull(),
              List.of());
      case TableAction.AddConstraint(TableConstraint constraint) -> {
        DomainType.Check check = bindCheck(domain, constraint);
        yield createChange(
            addCheck(domain, check), false, check.isNotValid() ? List.of() : List.of(check));
      }
      case TableAction.ValidateConstraint(String name) -> {
        DomainType.Check check =
            new DomainType.Check(name, getCheck(domain, name).condition(), false);
        yield createChange(addCheck(removeCheck(domain, name), check), false, List.of(check));
      }
      case TableAction.RenameConstraint(String name, String newName) -> {
        DomainType.Check old = getCheck(domain, name);
        yield createChange(
            removeCheck(
                addCheck(domain, new DomainType.Check(newName, old.condition(), old.isNotValid())),
                name),
            false,
            List.of());
      }
      case TableAction.DropConstraint drop
          when drop.ifExists() && findCheck(domain, drop.name()).isEmpty() ->
          ObjectBinder.createChange(
              "ALTER DOMAIN",
              (catalog, notices) -> {
                notices.accept(
                    new BoundStatement.Notice(
                        SqlState.SUCCESSFUL_COMPLETION,
                        describeCheck(domain, drop.name()) + " does not exist, skipping"));
                return catalog;
              });
      case TableAction.DropConstraint drop ->
          createChange(removeCheck(domain, getCheck(domain, drop.name()).name()), false, List.of());
      default -> throw new IllegalArgumentException("action does not apply to a domain: " + action);
    };
  }

  private static BoundStatement.SchemaChange createChange(
      DomainType result, boolean validatesNotNull, List<DomainType.Check> validatedChecks) {
    return new BoundStatement.AlterDomain(
        result, result.withConstraints(validatesNotNull, validatedChecks));
  }

  private DomainType bindDefault(DomainType domain, @Nullable Expr value) {
    Expression bound = definitions.bindDefault(value, domain.baseType(), domain.name());
    return domain.withDefault(bound == null ? null : requireSelfContained(bound));
  }

  private DomainType.Check bindCheck(DomainType domain, TableConstraint constraint) {
    TableConstraint.Check check =
        (TableConstraint.Check)
            (constraint instanceof TableConstraint.NotValid(var inner) ? inner : constraint);
    Expression condition =
        definitions.bindOverColumns(
            check.condition(),
            "",
            List.of(new ColumnDescriptor("value", domain.baseType(), false, null, false)),
            "check constraints");
    String name =
        check.name() != null
            ? check.name()
            : GeneratedNames.chooseName(
                context.getNames().removeSchema(domain.name()),
                List.of(),
                "check",
                candidate -> findCheck(domain, candidate).isPresent());
    return new DomainType.Check(
        name,
        requireSelfContained(context.getBuilder().coerceToBoolean(condition, "CHECK")),
        constraint instanceof TableConstraint.NotValid);
  }

  /** Any node evaluates the expressions of a domain, without a catalog or parameters. */
  private Expression requireSelfContained(Expression expression) {
    if (Expressions.containsNode(expression, Expression.Parameter.class::isInstance)) {
      throw new MuroException(SqlState.UNDEFINED_PARAMETER, "a domain cannot have parameters");
    }
    if (GatewayFunctions.callsGatewayFunction(expression)
        || GatewayFunctions.callsRoutine(expression)
        || CatalogFunctions.needsCatalog(expression)) {
      throw SqlErrors.createUnsupported(
          "a user-defined function, a sequence or a catalog lookup in a domain");
    }
    // The copies of the domain would not follow that table's columns.
    if (Expressions.containsNode(
        expression, node -> CompositeBinder.findRowTable(context, node.type()) != null)) {
      throw SqlErrors.createUnsupported("the row type of a table in a domain");
    }
    return expression;
  }

  private static DomainType addCheck(DomainType domain, DomainType.Check check) {
    if (findCheck(domain, check.name()).isPresent()) {
      throw new MuroException(
          SqlState.DUPLICATE_OBJECT, describeCheck(domain, check.name()) + " already exists");
    }
    return domain.withConstraints(
        domain.notNull(), Stream.concat(domain.checks().stream(), Stream.of(check)).toList());
  }

  private static DomainType removeCheck(DomainType domain, String name) {
    return domain.withConstraints(
        domain.notNull(),
        domain.checks().stream().filter(check -> !check.name().equals(name)).toList());
  }

  private static DomainType.Check getCheck(DomainType domain, String name) {
    return findCheck(domain, name)
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.UNDEFINED_OBJECT, describeCheck(domain, name) + " does not exist"));
  }

  private static Optional<DomainType.Check> findCheck(DomainType domain, String name) {
    return domain.checks().stream().filter(check -> check.name().equals(name)).findFirst();
  }

  private static String describeCheck(DomainType domain, String name) {
    return "constraint \"%s\" of domain \"%s\"".formatted(name, domain.name());
  }
}
