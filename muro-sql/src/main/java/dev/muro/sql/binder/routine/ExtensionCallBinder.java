package dev.muro.sql.binder.routine;

import dev.muro.catalog.InstalledExtension;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.Extension;
import dev.muro.types.function.FunctionRegistry;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the functions and operators of installed extensions. Each method returns null for any
 * other.
 */
public record ExtensionCallBinder(BindContext context) {
  private static final Map<String, String> OPERATOR_FUNCTIONS =
      Map.of(
          "%",
          "similarity_op",
          "<->",
          "similarity_dist",
          "<%",
          "word_similarity_op",
          "%>",
          "word_similarity_op",
          "<<%",
          "strict_word_similarity_op",
          "%>>",
          "strict_word_similarity_op");

  public @Nullable Expression bindCall(Expr.Call call, ExpressionBinder binder) {
    QualifiedName name = call.getQualifiedName();
    if (Extension.findByFunction(name.name()).isEmpty()
        || (name.schema() == null && !FunctionRegistry.listOverloads(name.name()).isEmpty())) {
      return null;
    }
    if (call.star() || call.hasAggregateClause() || call.window() != null) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE, name + " is not an aggregate or window function");
    }
    Expression result = buildCall(name, call.arguments().stream().map(binder::bind).toList());
    if (result == null && call.name().startsWith(Extension.PREFIX)) {
      throw new MuroException(SqlState.UNDEFINED_FUNCTION, "function " + name + " does not exist");
    }
    return result;
  }

  public @Nullable Expression bindOperator(String symbol, List<Expression> operands) {
    String name = OPERATOR_FUNCTIONS.get(symbol);
    return name != null
            && operands.stream()
                .map(operand -> operand.type().kind())
                .allMatch(kind -> kind.isCharacter() || kind == TypeKind.UNKNOWN)
        ? buildCall(new QualifiedName(null, name), operands)
        : null;
  }

  private @Nullable Expression buildCall(QualifiedName name, List<Expression> arguments) {
    Extension extension = context.getNames().findExtensionOfFunction(name).orElse(null);
    if (extension == null) {
      return null;
    }
    if (FunctionRegistry.listOverloads(Extension.PREFIX + name.name()).isEmpty()) {
      throw SqlErrors.createUnsupported("function " + name);
    }
    context.getNamedRelations().add(InstalledExtension.getDependencyName(extension));
    return context.getBuilder().buildFunction(Extension.PREFIX + name.name(), arguments);
  }
}
