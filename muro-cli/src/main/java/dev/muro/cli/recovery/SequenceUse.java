package dev.muro.cli.recovery;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a column's default can depend on a sequence. Names in text match in every schema. */
enum SequenceUse {
  NONE,

  /** The default is the sequence's next value. */
  STORED,

  /** The default may take values of the sequence, which the column does not reveal. */
  COMPUTED;

  private static final String SERIAL_LOOKUP = "pg_get_serial_sequence";

  static SequenceUse classifyDefault(
      Catalog catalog, @Nullable Expression defaultValue, SequenceDescriptor sequence) {
    if (defaultValue == null) {
      return NONE;
    }
    if (classifyCall(catalog, stripConversions(defaultValue), sequence) == STORED) {
      return STORED;
    }
    return Expressions.containsNode(
                defaultValue, node -> classifyCall(catalog, node, sequence) != NONE)
            || (GatewayFunctions.callsRoutine(defaultValue)
                && isReachableByRoutine(catalog, defaultValue, sequence))
        ? COMPUTED
        : NONE;
  }

  private static SequenceUse classifyCall(
      Catalog catalog, Expression node, SequenceDescriptor sequence) {
    if (!(node instanceof Expression.Call call && call.getName().equals("nextval"))) {
      return NONE;
    }
    if (call.arguments().getFirst() instanceof Expression.Constant) {
      return GatewayFunctions.buildNextValue(sequence.name()).equals(call) ? STORED : NONE;
    }
    Expression name = stripConversions(call.arguments().getFirst());
    if (name instanceof Expression.Constant) {
      return containsRelation(catalog, getText(name), sequence.name()) ? STORED : NONE;
    }
    if (name instanceof Expression.Call lookup
        && lookup.getName().equals(SERIAL_LOOKUP)
        && lookup.arguments().stream().allMatch(Expression.Constant.class::isInstance)) {
      SequenceDescriptor.Owner owner = sequence.owner();
      return owner != null
              && containsRelation(catalog, getText(lookup.arguments().get(0)), owner.tableName())
              && catalog
                  .getTable(owner.tableName())
                  .columns()
                  .get(owner.columnIndex())
                  .name()
                  .equals(getText(lookup.arguments().get(1)))
          ? STORED
          : NONE;
    }
    return COMPUTED;
  }

  /** Any routine may be called through another, and may get the sequence's name as an argument. */
  private static boolean isReachableByRoutine(
      Catalog catalog, Expression defaultValue, SequenceDescriptor sequence) {
    SequenceDescriptor.Owner owner = sequence.owner();
    return Expressions.containsNode(
            defaultValue, node -> containsRelation(catalog, getText(node), sequence.name()))
        || catalog.listObjects(RoutineDescriptor.class).stream()
            .map(RoutineDescriptor::body)
            .anyMatch(
                body ->
                    containsRelation(catalog, body, sequence.name())
                        || (owner != null
                            && containsWord(body, SERIAL_LOOKUP)
                            && containsRelation(catalog, body, owner.tableName())));
  }

  /** Removes the outer casts and lookups of a sequence's name. */
  private static Expression stripConversions(Expression expression) {
    List<Expression> children = Expressions.getChildren(expression);
    return children.size() == 1
            && (expression instanceof Expression.Cast
                || GatewayFunctions.buildSequenceLookup(children.getFirst()).equals(expression))
        ? stripConversions(children.getFirst())
        : expression;
  }

  private static String getText(Expression node) {
    return node instanceof Expression.Constant constant ? String.valueOf(constant.getValue()) : "";
  }

  private static boolean containsRelation(Catalog catalog, String text, String storedName) {
    return containsWord(
        text.replace("\"\"", "\"").replace("''", "'"),
        Schemas.splitName(catalog, storedName).name());
  }

  private static boolean containsWord(String text, String word) {
    return Pattern.compile("(?iU)(?<!\\w)" + Pattern.quote(word) + "(?!\\w)").matcher(text).find();
  }
}
