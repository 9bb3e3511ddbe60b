package dev.muro.sql.binder.routine;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.SystemProcedure;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.List;

/** Binds CALL. */
public final class CallBinder {
  private CallBinder() {}

  /** Binds {@code call} to one of {@code procedures}, or fails with 42883. */
  public static BoundStatement bindCall(
      Statement.Call call, List<SystemProcedure> procedures, List<SqlType> declaredTypes) {
    SystemProcedure procedure = findProcedure(call, procedures);
    BindContext context = new BindContext(NameResolver.ofBuiltIns(), declaredTypes, null);
    ExpressionBinder binder = new ExpressionBinder(context, Scope.EMPTY, "CALL arguments");
    List<Expression> arguments = new ArrayList<>();
    for (SystemProcedure.Parameter parameter : procedure.parameters()) {
      int index = arguments.size();
      Expr argument =
          index < call.arguments().size() ? call.arguments().get(index) : new Expr.NullLiteral();
      arguments.add(
          context
              .getBuilder()
              .coerceForAssignment(
                  binder.bindWithoutSubquery(argument), parameter.type(), parameter.name()));
    }
    return new BoundStatement(
        new BoundStatement.Call(procedure, arguments),
        context.getParameterTypes(),
        procedure.columns());
  }

  private static SystemProcedure findProcedure(
      Statement.Call call, List<SystemProcedure> procedures) {
    int argumentCount = call.arguments().size();
    for (SystemProcedure procedure : procedures) {
      if (procedure.schema().equals(call.name().schema())
          && procedure.name().equals(call.name().name())) {
        if (argumentCount < procedure.requiredCount()
            || argumentCount > procedure.parameters().size()) {
          throw new MuroException(
              SqlState.UNDEFINED_FUNCTION,
              "procedure %s takes the arguments %s, of which the first %d are required, but got %d"
                  .formatted(
                      call.name(),
                      procedure.parameters().stream().map(SystemProcedure.Parameter::name).toList(),
                      procedure.requiredCount(),
                      argumentCount));
        }
        return procedure;
      }
    }
    throw new MuroException(
        SqlState.UNDEFINED_FUNCTION, "procedure " + call.name() + " does not exist");
  }
}
