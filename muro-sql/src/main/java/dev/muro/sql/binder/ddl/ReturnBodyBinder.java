package dev.muro.sql.binder.ddl;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.StoredLiterals;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.RoutineBody;
import dev.muro.sql.ast.RoutineSpecification;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.expression.TimeLiterals;
import dev.muro.sql.binder.query.Relation;
import dev.muro.sql.binder.routine.VariableScope;
import dev.muro.sql.parser.RoutineParser;
import dev.muro.sql.parser.SqlParser;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Binds the RETURN body of a function at its creation, so that it keeps its names like a view. */
public final class ReturnBodyBinder {
  private ReturnBodyBinder() {}

  /**
   * Returns {@code routine} with its bound body. The schema change has {@code outer} as its
   * context.
   */
  static RoutineDescriptor bindCreation(RoutineDescriptor routine, BindContext outer) {
    NameResolver resolver = outer.getNames();
    TimeLiterals literals = new TimeLiterals(outer.getTimeLiterals().getSession());
    BindContext context = new BindContext(resolver, listInputTypes(routine), literals);
    SqlType type = bindBody(routine, context).columns().getFirst().type();
    context.checkCreatedRelations(Set.of());
    SqlType expected = routine.getResultType();
    if (!routine.returnsVoid()
        && !Casts.canCast(type.kind(), expected.kind(), CastContext.ASSIGNMENT)
        && (routine.resultColumns().size() != 1
            || !Casts.canCast(
                type.kind(),
                routine.resultColumns().getFirst().type().kind(),
                CastContext.ASSIGNMENT))) {
      throw new MuroException(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "function %s must return %s, not %s".formatted(routine.name(), expected, type));
    }
    return routine.withBoundBody(
        new ViewDescriptor(
            routine.getSignature(),
            literals.replaceLiterals(routine.body()),
            List.of(),
            List.of(),
            ViewBinder.listDependencies(context),
            resolver.getSearchPath()));
  }

  /**
   * Binds the RETURN bodies in {@code catalog}, which a release up to 0.4.0 stored. Such a release
   * kept no mark of the clause, so this includes a string body of the same text. A body with a
   * literal that depends on the session stays unbound, since that release read it in the session of
   * each call.
   */
  public static Catalog bindStoredBodies(Catalog catalog) {
    NameResolver resolver = new NameResolver(catalog, List.of(), SearchPath.DEFAULT);
    return SchemaObjects.mapObjects(
        catalog,
        object ->
            object instanceof RoutineDescriptor routine
                ? bindStoredBody(routine, resolver)
                : object);
  }

  private static RoutineDescriptor bindStoredBody(
      RoutineDescriptor routine, NameResolver resolver) {
    try {
      if (!hasReturnBodyText(routine, resolver.getCatalog())) {
        return routine;
      }
      BindContext context = new BindContext(resolver, listInputTypes(routine), null);
      List<Expression.Cast> timeLiterals = new ArrayList<>();
      // A definition that depends on all objects resolves names in the order of those releases.
      context.bindRoutineBody(
          createStoredDefinition(routine, listObjectNames(resolver.getCatalog())),
          () -> bindBody(routine, context, null, timeLiterals::add));
      if (timeLiterals.stream().anyMatch(StoredLiterals::dependsOnSession)) {
        return routine;
      }
      return routine.withBoundBody(
          createStoredDefinition(routine, List.copyOf(context.getNamedRelations())));
    } catch (MuroException e) {
      if (e.getSqlState() == SqlState.OUT_OF_MEMORY || e.getSqlState() == SqlState.QUERY_CANCELED) {
        throw e;
      }
      // The body names a missing object, which each call reports.
      return routine;
    }
  }

  private static boolean hasReturnBodyText(RoutineDescriptor routine, Catalog catalog) {
    String prefix = RoutineSpecification.RETURN_BODY_PREFIX;
    return routine.language() == RoutineDescriptor.Language.SQL
        && routine.body().startsWith(prefix)
        && SqlParser.parseForCatalog(
                "CREATE FUNCTION f() RETURN " + routine.body().substring(prefix.length()),
                new LongNames(catalog, routine.truncatesByBytes()))
            instanceof Statement.CreateRoutine create
        && create.routine().body().equals(routine.body());
  }

  private static List<String> listObjectNames(Catalog catalog) {
    List<String> names = new ArrayList<>(catalog.views().keySet());
    catalog.tables().values().forEach(table -> names.add(table.name()));
    catalog.listObjects(SequenceDescriptor.class).forEach(sequence -> names.add(sequence.name()));
    catalog
        .listObjects(RoutineDescriptor.class)
        .forEach(routine -> names.add(routine.getSignature()));
    return names;
  }

  private static ViewDescriptor createStoredDefinition(
      RoutineDescriptor routine, List<String> dependencies) {
    return new ViewDescriptor(
        routine.getSignature(),
        routine.body(),
        List.of(),
        List.of(),
        dependencies,
        List.of(),
        routine.truncatesByBytes(),
        null,
        false);
  }

  static List<SqlType> listInputTypes(RoutineDescriptor routine) {
    return routine.parameters().stream()
        .filter(RoutineDescriptor.Parameter::isInput)
        .map(RoutineDescriptor.Parameter::type)
        .toList();
  }

  /** Binds the query of {@code routine}, whose inputs are the parameters of {@code context}. */
  static Relation bindBody(RoutineDescriptor routine, BindContext context) {
    return bindBody(routine, context, null);
  }

  /** As above. {@code parsedBody} is the query, if the caller needs to know its syntax tree. */
  static Relation bindBody(
      RoutineDescriptor routine, BindContext context, @Nullable Query parsedBody) {
    return bindBody(routine, context, parsedBody, _ -> {});
  }

  private static Relation bindBody(
      RoutineDescriptor routine,
      BindContext context,
      @Nullable Query parsedBody,
      Consumer<Expression.Cast> literalListener) {
    RoutineBody.Step step =
        RoutineParser.parseBody(routine, context.getNames().getCatalog()).steps().getFirst();
    RoutineBody.Sql sql =
        step instanceof RoutineBody.EmitRows(var query)
            ? query
            : ((RoutineBody.Execute) step).sql();
    context.setVariables(
        new VariableScope() {
          @Override
          public @Nullable Expression findVariable(Expr.Column name) {
            Integer slot = sql.findSlot(name);
            return slot == null ? null : context.createParameter(slot);
          }

          @Override
          public RoutineBody.NameConflict getNameConflict() {
            return sql.nameConflict();
          }

          @Override
          public boolean isReturnBody() {
            return true;
          }

          @Override
          public void recordStoredLiteral(Expression.Cast cast) {
            literalListener.accept(cast);
          }
        });
    return new ViewBinder(context)
        .planQuery(parsedBody != null ? parsedBody : ((Statement.Select) sql.statement()).query());
  }
}
