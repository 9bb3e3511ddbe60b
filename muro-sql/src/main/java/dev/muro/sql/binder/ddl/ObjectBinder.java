package dev.muro.sql.binder.ddl;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CompositeDescriptor;
import dev.muro.catalog.DomainDescriptor;
import dev.muro.catalog.EnumDescriptor;
import dev.muro.catalog.EnumTypes;
import dev.muro.catalog.ObjectComment;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.RowTypes;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TriggerFunctions;
import dev.muro.catalog.UserType;
import dev.muro.catalog.UserTypes;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.Views;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.RoutineSpecification;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.Statement.ObjectKind;
import dev.muro.sql.ast.VariableType;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.routine.VariableTypeResolver;
import dev.muro.sql.parser.RoutineParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.BoundStatement.Notice;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.types.DomainType;
import dev.muro.types.EnumType;
import dev.muro.types.NamedOid;
import dev.muro.types.RowType;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.GatewayFunctions;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the statements that create, drop or comment on sequences, routines and types. */
public record ObjectBinder(BindContext context) {
  /** Each column and expression of an enum type holds all its labels. */
  private static final int MAX_LABEL_COUNT = 1000;

  private static final int MAX_LABEL_BYTES = 63;

  BoundStatement.SchemaChange bindCreateEnum(Statement.CreateEnum create) {
    String name = context.getNames().resolveNewName(create.name());
    checkTypeName("an enum", name);
    create.labels().forEach(label -> checkLabel(label, create.labels().size()));
    return createChange(
        "CREATE TYPE",
        (catalog, _) ->
            EnumTypes.createEnum(
                ViewBinder.recordHiddenTypes(catalog, context.getNames(), name),
                name,
                create.labels()));
  }

  <T extends SchemaObject & UserType> BoundStatement.SchemaChange createType(
      String commandTag, T type) {
    return createChange(
        commandTag,
        (catalog, _) ->
            UserTypes.addType(
                ViewBinder.recordHiddenTypes(catalog, context.getNames(), type.name()), type));
  }

  static void checkTypeName(String description, String name) {
    if (SqlType.isBuiltInName(name)) {
      throw SqlErrors.createUnsupported(
          description + " with the name of the built-in type " + name);
    }
    if (UserType.EXTENSION_TYPE_NAMES.contains(name)) {
      throw SqlErrors.createUnsupported(
          description + " with the name of the extension type " + name);
    }
  }

  BoundStatement.SchemaChange bindAddLabel(Statement.AddEnumLabel add) {
    return createChange(
        "ALTER TYPE",
        (catalog, notices) -> {
          EnumType type = requireEnum(add.name()).toEnumType();
          if (add.ifNotExists() && type.findLabel(add.label()).isPresent()) {
            notices.accept(
                new Notice(
                    SqlState.DUPLICATE_OBJECT,
                    "enum label \"" + add.label() + "\" already exists, skipping"));
            return catalog;
          }
          int index = type.labels().size();
          checkLabel(add.label(), index + 1);
          if (add.neighbor() != null) {
            NamedOid neighbor =
                type.findLabel(add.neighbor())
                    .orElseThrow(
                        () ->
                            new MuroException(
                                SqlState.INVALID_PARAMETER_VALUE,
                                "\"" + add.neighbor() + "\" is not an existing enum label"));
            index = type.labels().indexOf(neighbor) + (add.isBefore() ? 0 : 1);
          }
          return EnumTypes.replaceLabels(catalog, type.addLabel(index, add.label()));
        });
  }

  private static void checkLabel(String label, int labelCount) {
    if (label.getBytes(StandardCharsets.UTF_8).length > MAX_LABEL_BYTES) {
      throw new MuroException(
          SqlState.INVALID_NAME,
          "enum label \"" + label + "\" is longer than " + MAX_LABEL_BYTES + " bytes");
    }
    if (labelCount > MAX_LABEL_COUNT) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "an enum can have at most " + MAX_LABEL_COUNT + " labels");
    }
  }

  BoundStatement.SchemaChange bindCreateSequence(Statement.CreateSequence create) {
    String name = context.getNames().resolveNewName(create.name());
    return createChange(
        "CREATE SEQUENCE",
        (catalog, notices) -> {
          if (create.ifNotExists() && catalog.containsSettledName(name)) {
            notices.accept(
                new Notice(
                    SqlState.DUPLICATE_TABLE,
                    "relation \"" + name + "\" already exists, skipping"));
            return catalog;
          }
          return SchemaObjects.createSequence(
              catalog,
              SequenceBinder.createSequence(
                  catalog,
                  name,
                  SqlType.INT8,
                  createTargetResolver().resolveOwner(create.options())));
        });
  }

  BoundStatement.SchemaChange bindAlterSequence(Statement.AlterSequence alter) {
    return createChange(
        "ALTER SEQUENCE",
        SequenceBinder.bindAlteration(
            createTargetResolver().requireRelation(alter.name()),
            createTargetResolver().resolveOwner(alter.options())));
  }

  BoundStatement.SchemaChange bindCreateRoutine(Statement.CreateRoutine create) {
    RoutineSpecification specification = create.routine();
    List<RoutineDescriptor.Parameter> parameters = bindParameters(specification.parameters());
    RowType resultRow =
        specification.resultType() instanceof VariableType.Named named
                && parameters.stream().noneMatch(RoutineDescriptor.Parameter::isOutput)
            ? createTypeResolver().findResultRow(named)
            : null;
    RoutineDescriptor unbound =
        new RoutineDescriptor(
            context.getNames().resolveNewName(specification.name()),
            specification.isProcedure(),
            specification.language(),
            parameters,
            bindResultColumns(specification, parameters),
            specification.returnsSet(),
            specification.volatility(),
            specification.strict(),
            specification.body(),
            resultRow == null ? null : resultRow.name(),
            resolveSearchPath(specification),
            specification.isSecurityDefiner(),
            true,
            null,
            false);
    if (unbound.returnsTrigger()
        && (!parameters.isEmpty()
            || unbound.returnsSet()
            || unbound.language() == RoutineDescriptor.Language.SQL)) {
      throw createDefinitionError(
          "trigger function "
              + unbound.name()
              + " must be in PL/pgSQL, have no parameters and return no set");
    }
    RoutineParser.parseBody(
        unbound.returnsTrigger()
            ? TriggerFunctions.specializeFor(unbound, new RowType("", List.of()))
            : unbound,
        context.getNames().getCatalog());
    RoutineDescriptor routine =
        ValuesStars.markRoutine(
            specification.hasReturnBody()
                ? ReturnBodyBinder.bindCreation(unbound, context)
                : unbound,
            context.getNames().getCatalog());
    StringBodyValidator.validateBody(routine, context);
    return createChange(
        routine.isProcedure() ? "CREATE PROCEDURE" : "CREATE FUNCTION",
        (catalog, _) -> {
          RoutineDescriptor previous = catalog.findRoutine(routine.getSignature()).orElse(null);
          if (previous != null) {
            checkReplacement(previous, routine, create.replace());
          }
          if (routine.boundBody() != null) {
            Views.checkStableNames(catalog, routine.boundBody());
          }
          return SchemaObjects.replaceObjects(
              catalog, object -> object.equals(previous), List.of(routine));
        });
  }

  BoundStatement.SchemaChange bindDrop(Statement.DropObjects drop) {
    return new BoundStatement.ObjectChange(
        "DROP " + drop.kind(),
        drop.names().stream()
            .<CatalogEdit>map(
                name ->
                    (catalog, notices) -> {
                      try {
                        return dropObject(catalog, drop, name, notices);
                      } catch (MuroException e) {
                        throw drop.cascade()
                                && e.getSqlState() == SqlState.DEPENDENT_OBJECTS_STILL_EXIST
                            ? SqlErrors.createUnsupported(e.getMessage() + ", and CASCADE to that")
                            : e;
                      }
                    })
            .toList());
  }

  BoundStatement.SchemaChange bindComment(Statement.Comment statement) {
    return createChange(
        "COMMENT",
        (catalog, _) -> {
          ObjectComment comment = resolveComment(catalog, statement);
          if (!comment.hasTargetIn(catalog)) {
            throw createUndefinedError(
                statement.kind(),
                statement.member().isEmpty() ? comment.objectName() : statement.member());
          }
          return SchemaObjects.replaceObjects(
              catalog,
              object -> object instanceof ObjectComment other && other.hasSameTarget(comment),
              comment.text().isEmpty() ? List.of() : List.of(comment));
        });
  }

  static BoundStatement.SchemaChange createChange(String commandTag, CatalogEdit edit) {
    return new BoundStatement.ObjectChange(commandTag, List.of(edit));
  }

  private ObjectComment resolveComment(Catalog catalog, Statement.Comment statement) {
    QualifiedName target = statement.name().name();
    context.getNames().checkSchemaExists(target.schema());
    if (statement.kind() == ObjectKind.COLUMN
        && createTargetResolver().findType(target).orElse(null) instanceof CompositeDescriptor
        && !catalog.containsName(context.getNames().resolveRelation(target).name())) {
      throw SqlErrors.createUnsupported(
          "a comment on an attribute of the composite type " + target);
    }
    String name =
        switch (statement.kind()) {
          case TABLE, VIEW, INDEX, SEQUENCE, COLUMN, CONSTRAINT, TRIGGER ->
              createTargetResolver().requireRelation(target);
          case TYPE -> requireType(target).name();
          case DOMAIN -> requireDomain(target).name();
          case FUNCTION, PROCEDURE, SCHEMA -> target.name();
        };
    String text = statement.text();
    return switch (statement.kind()) {
      case TABLE, VIEW, INDEX, SEQUENCE ->
          new ObjectComment(ObjectComment.Kind.RELATION, name, "", text);
      case COLUMN -> {
        ViewDescriptor view = catalog.views().get(name);
        int index =
            view == null
                ? catalog.getTable(name).getColumnIndex(statement.member())
                : view.columnNames().indexOf(statement.member());
        if (index < 0) {
          throw createUndefinedError(ObjectKind.COLUMN, statement.member());
        }
        yield new ObjectComment(ObjectComment.Kind.COLUMN, name, Integer.toString(index), text);
      }
      case CONSTRAINT ->
          new ObjectComment(
              ObjectComment.Kind.CONSTRAINT,
              name,
              Schemas.toConstraintName(catalog, catalog.getTable(name), statement.member()),
              text);
      case FUNCTION, PROCEDURE ->
          new ObjectComment(
              ObjectComment.Kind.ROUTINE,
              findRoutine(catalog, statement.kind(), statement.name())
                  .map(RoutineDescriptor::getSignature)
                  .orElse(name),
              "",
              text);
      case TRIGGER ->
          new ObjectComment(
              ObjectComment.Kind.TRIGGER, catalog.getTable(name).name(), statement.member(), text);
      case TYPE, DOMAIN -> new ObjectComment(ObjectComment.Kind.TYPE, name, "", text);
      case SCHEMA -> new ObjectComment(ObjectComment.Kind.SCHEMA, name, "", text);
    };
  }

  private Catalog dropObject(
      Catalog catalog,
      Statement.DropObjects drop,
      Statement.ObjectName objectName,
      Consumer<Notice> notices) {
    TargetResolver targets = new TargetResolver(createNameResolver(catalog));
    String name =
        (drop.kind() == ObjectKind.SEQUENCE
                ? targets.resolveRelation(objectName.name())
                : objectName.name())
            .name();
    if (drop.kind() == ObjectKind.SEQUENCE) {
      if (NameResolver.isUserObject(targets.resolveRelation(objectName.name()))
          && catalog.containsSettledName(name)) {
        return SchemaObjects.dropSequence(catalog, catalog.getSequence(name), drop.cascade());
      }
    } else if (drop.kind() == ObjectKind.TYPE || drop.kind() == ObjectKind.DOMAIN) {
      UserType type = targets.findType(objectName.name()).orElse(null);
      if (type != null) {
        if (drop.kind() == ObjectKind.DOMAIN) {
          var _ = requireDomain(objectName.name());
        }
        Catalog result =
            type.dropFrom(
                Views.dropDefinitions(
                    catalog,
                    Stream.concat(
                            Stream.of(type.name()),
                            RowTypes.listRoutinesUsing(catalog, type.name()).stream()
                                .filter(_ -> drop.cascade())
                                .map(RoutineDescriptor::getSignature))
                        .toList(),
                    drop.cascade()));
        ViewBinder.checkTypesExist(createNameResolver(result), name);
        return result;
      }
    } else {
      // The routines of one statement may depend on each other, so the first edit drops them all.

      if (findDroppedRoutine(drop, objectName).isPresent()) {
        return Views.dropDefinitions(
            catalog,
            drop.names().stream()
                .flatMap(each -> findDroppedRoutine(drop, each).stream())
                .map(RoutineDescriptor::getSignature)
                .toList(),
            drop.cascade());
      }
    }
    MuroException error = createUndefinedError(drop.kind(), name);
    if (!drop.ifExists()) {
      context.getNames().checkSchemaExists(objectName.name().schema());
      throw error;
    }
    notices.accept(new Notice(SqlState.SUCCESSFUL_COMPLETION, error.getMessage() + ", skipping"));
    return catalog;
  }

  /** With IF EXISTS, a routine is also absent if the type of a parameter is. */
  private Optional<RoutineDescriptor> findDroppedRoutine(
      Statement.DropObjects drop, Statement.ObjectName name) {
    try {
      return findRoutine(context.getNames().getCatalog(), drop.kind(), name);
    } catch (MuroException e) {
      if (drop.ifExists()
          && Set.of(
                  SqlState.UNDEFINED_OBJECT,
                  SqlState.INVALID_SCHEMA_NAME,
                  SqlState.UNDEFINED_TABLE,
                  SqlState.UNDEFINED_COLUMN)
              .contains(e.getSqlState())) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Finds a function or a procedure. */
  public Optional<RoutineDescriptor> findAnyRoutine(
      Catalog catalog, Statement.ObjectName objectName) {
    return new TargetResolver(createNameResolver(catalog))
        .findRoutine(
            objectName.name(),
            objectName.parameters() == null ? null : bindParameters(objectName.parameters()));
  }

  private Optional<RoutineDescriptor> findRoutine(
      Catalog catalog, ObjectKind kind, Statement.ObjectName objectName) {
    Optional<RoutineDescriptor> routine = findAnyRoutine(catalog, objectName);
    if (routine.isPresent() && routine.get().isProcedure() != (kind == ObjectKind.PROCEDURE)) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE,
          objectName.name() + " is not a " + kind.name().toLowerCase(Locale.ROOT));
    }
    return routine;
  }

  private EnumDescriptor requireEnum(QualifiedName name) {
    if (requireType(name) instanceof EnumDescriptor type) {
      return type;
    }
    throw new MuroException(SqlState.WRONG_OBJECT_TYPE, name + " is not an enum");
  }

  DomainType requireDomain(QualifiedName name) {
    if (requireType(name) instanceof DomainDescriptor(DomainType domain)) {
      return domain;
    }
    throw new MuroException(SqlState.WRONG_OBJECT_TYPE, name + " is not a domain");
  }

  private UserType requireType(QualifiedName name) {
    context.getNames().checkSchemaExists(name.schema());
    return createTargetResolver()
        .findType(name)
        .orElseThrow(() -> createUndefinedError(ObjectKind.TYPE, name.toString()));
  }

  private @Nullable String resolveSearchPath(RoutineSpecification routine) {
    return RoutineSpecification.CURRENT_SEARCH_PATH.equals(routine.searchPath())
        ? context.getTimeLiterals().getSession().getSettings().get(SearchPath.SETTING_NAME)
        : routine.searchPath();
  }

  private TargetResolver createTargetResolver() {
    return new TargetResolver(context.getNames());
  }

  /** Returns a resolver for {@code catalog}, which has the statement's earlier edits. */
  private NameResolver createNameResolver(Catalog catalog) {
    return new NameResolver(
        catalog, context.getNames().getSystemViews(), context.getNames().getSearchPath());
  }

  public static MuroException createUndefinedError(ObjectKind kind, String name) {
    SqlState state =
        switch (kind) {
          case TABLE, VIEW, INDEX, SEQUENCE -> SqlState.UNDEFINED_TABLE;
          case COLUMN -> SqlState.UNDEFINED_COLUMN;
          case FUNCTION, PROCEDURE -> SqlState.UNDEFINED_FUNCTION;
          case CONSTRAINT, TRIGGER, TYPE, DOMAIN -> SqlState.UNDEFINED_OBJECT;
          case SCHEMA -> SqlState.INVALID_SCHEMA_NAME;
        };
    return new MuroException(
        state, kind.name().toLowerCase(Locale.ROOT) + " \"" + name + "\" does not exist");
  }

  private static void checkReplacement(
      RoutineDescriptor previous, RoutineDescriptor routine, boolean replace) {
    if (!replace) {
      throw new MuroException(
          SqlState.DUPLICATE_FUNCTION, "routine " + routine.getSignature() + " already exists");
    }
    if (previous.isProcedure() != routine.isProcedure()) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot change the kind of routine " + routine.getSignature());
    }
    if (previous.returnsSet() != routine.returnsSet()
        || !previous.resultColumns().equals(routine.resultColumns())) {
      throw createDefinitionError(
          "cannot change the return type of existing routine " + routine.getSignature());
    }
  }

  private List<RoutineDescriptor.Parameter> bindParameters(
      List<RoutineSpecification.Parameter> specifications) {
    List<RoutineDescriptor.Parameter> parameters = new ArrayList<>();
    for (RoutineSpecification.Parameter parameter : specifications) {
      for (RoutineDescriptor.Parameter earlier : parameters) {
        if (!parameter.name().isEmpty()
            && parameter.name().equals(earlier.name())
            && ((parameter.isInput() && earlier.isInput())
                || (parameter.isOutput() && earlier.isOutput()))) {
          throw createDefinitionError(
              "parameter name \"" + parameter.name() + "\" used more than once");
        }
        if (earlier.defaultValue() != null
            && parameter.isInput()
            && parameter.defaultValue() == null) {
          throw createDefinitionError(
              "input parameters after one with a default value must also have defaults");
        }
      }
      SqlType type = resolveScalarType(parameter.type());
      if ((parameter.isVariadic() && !type.kind().isArray())
          || (parameter.isInput()
              && parameters.stream().anyMatch(RoutineDescriptor.Parameter::isVariadic))) {
        throw createDefinitionError(
            "a VARIADIC parameter must be an array, and the last input parameter");
      }
      Expression defaultValue =
          new SchemaBinder(context).bindDefault(parameter.defaultValue(), type, parameter.name());
      if (defaultValue != null && GatewayFunctions.callsRoutine(defaultValue)) {
        throw SqlErrors.createUnsupported("user-defined function in the default of a parameter");
      }
      parameters.add(
          new RoutineDescriptor.Parameter(
              parameter.name(),
              type,
              parameter.isInput(),
              parameter.isOutput(),
              defaultValue,
              parameter.isVariadic()));
    }
    return List.copyOf(parameters);
  }

  private List<RoutineDescriptor.Column> bindResultColumns(
      RoutineSpecification routine, List<RoutineDescriptor.Parameter> parameters) {
    List<RoutineDescriptor.Column> outputs = new ArrayList<>();
    parameters.stream()
        .filter(RoutineDescriptor.Parameter::isOutput)
        .forEach(
            parameter ->
                outputs.add(
                    new RoutineDescriptor.Column(
                        parameter.name().isEmpty()
                            ? "column" + (outputs.size() + 1)
                            : parameter.name(),
                        parameter.type())));
    VariableType type = routine.resultType();
    if (!outputs.isEmpty()) {
      SqlType expected = outputs.size() == 1 ? outputs.getFirst().type() : SqlType.RECORD;
      if (type != null
          && !(outputs.size() == 1
                  ? createTypeResolver().resolveDeclaredType(type)
                  : createTypeResolver().resolveType(type))
              .withoutWrittenModifiers()
              .equals(expected)) {
        throw createDefinitionError(
            "function result type must be " + expected + " because of OUT parameters");
      }
      return List.copyOf(outputs);
    }
    if (routine.isProcedure()) {
      return RoutineDescriptor.VOID_RESULT;
    }
    if (type == null) {
      throw createDefinitionError("function result type must be specified");
    }
    RowType row = createTypeResolver().findResultRow(type);
    return row == null
        ? List.of(new RoutineDescriptor.Column("", resolveScalarType(type)))
        : row.fields().stream()
            .map(field -> new RoutineDescriptor.Column(field.name(), field.type()))
            .toList();
  }

  private SqlType resolveScalarType(VariableType variableType) {
    SqlType type = createTypeResolver().resolveDeclaredType(variableType);
    if (type.kind() == TypeKind.RECORD) {
      throw SqlErrors.createUnsupported(
          "type record for a parameter, or for a result without OUT parameters,");
    }
    return type.withoutWrittenModifiers();
  }

  private VariableTypeResolver createTypeResolver() {
    return new VariableTypeResolver(context.getNames());
  }

  private static MuroException createDefinitionError(String message) {
    return new MuroException(SqlState.INVALID_FUNCTION_DEFINITION, message);
  }
}
