package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.protocol.FrontendMessage;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.TypeModifiers;
import dev.muro.types.expr.DomainChecker;
import dev.muro.types.format.BinaryFormat;
import dev.muro.types.format.TextFormat;
import dev.muro.types.format.Utf8;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maps the parameter types and values of Parse and Bind messages to those of the engine. */
final class ParameterCodec {

  private ParameterCodec() {}

  static List<SqlType> resolveTypes(List<Integer> oids) {
    return oids.isEmpty() ? List.of() : oids.stream().map(ParameterCodec::resolveType).toList();
  }

  static @Nullable Object[] decodeValues(
      FrontendMessage.Bind bind, List<SqlType> types, EvaluationContext context) {
    if (bind.parameters().size() != types.size()) {
      throw new MuroException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but prepared statement \"%s\" requires %d"
              .formatted(bind.parameters().size(), bind.statementName(), types.size()));
    }

    @Nullable Object[] values = new @Nullable Object[types.size()];
    for (int index = 0; index < values.length; index++) {
      byte[] bytes = bind.parameters().get(index);
      if (bytes == null) {
        continue;
      }
      if (!bind.parameterFormats().isBinary(index)) {
        values[index] =
            TextFormat.parse(Utf8.decode(bytes, 0, bytes.length), types.get(index), context);

      } else {
        values[index] =
            TypeModifiers.apply(
                BinaryFormat.decodeValue(bytes, types.get(index)), types.get(index), false);
      }
      if (types.get(index).containsDomain()) {
        // A statement has no conversion for a parameter that has the composite type of its target.
        new DomainChecker(types.get(index)).checkValue(values[index], context);
      }
    }
    return values;
  }

  /**
   * Returns whether values of {@code types} are parsed without the catalog and its checks, and
   * without their column's modifier, which gives the unit of an interval such as {@code '3'}.
   */
  static boolean areSelfContained(List<SqlType> types) {
    for (SqlType type : types) {
      if (type.containsDomain()
          || type.rowType() != null
          || type.kind().isArray()
          || type.kind() == TypeKind.INTERVAL
          || type.kind().isNamedOid()) {
        return false;
      }
    }
    return true;
  }

  /** Returns null if one of {@code literals} is no value of its type. */
  static @Nullable Object @Nullable [] tryParseLiterals(
      List<String> literals, List<SqlType> types, EvaluationContext context) {
    @Nullable Object[] values = new Object[literals.size()];
    try {
      for (int index = 0; index < values.length; index++) {
        values[index] = TextFormat.parse(literals.get(index), types.get(index), context);
      }
      return values;
    } catch (MuroException _) {
      return null;
    }
  }

  /** Returns the parameters of {@code portal} as values of {@code types}, which may be newer. */
  static @Nullable Object[] convertValues(Portal portal, List<SqlType> types) {
    if (types.equals(portal.getParameterTypes())) {
      return portal.getParameters();
    }
    @Nullable Object[] values = portal.getParameters().clone();
    for (int index = 0; index < values.length; index++) {
      SqlType type = types.get(index);
      Object value = values[index];
      SqlType boundType = portal.getParameterTypes().get(index);
      // Bind has applied the modifiers of the former fields.
      if (type.getOid() != boundType.getOid()
          || !describeFields(type).equals(describeFields(boundType))) {
        throw new RetryTransactionException("the type of parameter $" + (index + 1) + " changed");
      }
      if (value != null && (type.enumType() != null || type.rowType() != null)) {
        values[index] =
            TextFormat.parse(
                TextFormat.format(value, ZoneOffset.UTC), type, EvaluationContext.EMPTY);
      }
    }
    return values;
  }

  private static List<List<Integer>> describeFields(SqlType type) {
    return type.streamNestedTypes()
        .skip(1)
        .map(each -> List.of(each.getOid(), each.getTypeModifier()))
        .toList();
  }

  private static SqlType resolveType(int oid) {
    return oid == 0
        ? SqlType.UNKNOWN
        : SqlType.findByOid(oid)
            .or(() -> RowType.createPlaceholder(oid))
            .orElseThrow(
                () ->
                    new MuroException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "the parameter type with OID " + oid + " is not supported"));
  }
}
