package dev.muro.types.aggregate;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The aggregate functions, with PostgreSQL's result types. */
public enum AggregateFunction {
  COUNT,
  SUM,
  AVG,
  MIN,
  MAX,
  BOOL_AND,
  BOOL_OR,
  /** A record of all inputs. {@link AggregateBuilder} derives the list aggregates from it. */
  COLLECT,
  /** The sums of powers of the inputs, from which {@link AggregateBuilder} derives statistics. */
  MOMENTS;

  /** Returns the function with the lower-case {@code name}. */
  public static Optional<AggregateFunction> findByName(String name) {
    for (AggregateFunction function : values()) {
      if (function.getName().equals(name) && function.compareTo(COLLECT) < 0) {
        return Optional.of(function);
      }
    }
    return name.equals("every") ? Optional.of(BOOL_AND) : Optional.empty();
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the result type, or fails with 42883 if {@code argumentTypes} are not accepted. */
  public SqlType resolveResultType(List<SqlType> argumentTypes) {
    if (this == COUNT && argumentTypes.isEmpty()) {
      return SqlType.INT8;
    }
    TypeKind kind =
        argumentTypes.size() == 1 ? findResultKind(argumentTypes.getFirst().kind()) : null;
    if (kind == null) {
      throw new MuroException(
          SqlState.UNDEFINED_FUNCTION,
          argumentTypes.stream()
              .map(type -> type.kind().getSqlName())
              .collect(
                  Collectors.joining(", ", "function " + getName() + "(", ") does not exist")));
    }
    return kind.hasEnumType() ? argumentTypes.getFirst() : SqlType.of(kind);
  }

  public boolean acceptsArgument(TypeKind kind) {
    return findResultKind(kind) != null;
  }

  /** Creates the state of one group. {@code argumentType} is null for {@code count(*)}. */
  public Accumulator createAccumulator(@Nullable SqlType argumentType) {
    if (argumentType == null) {
      return new CountAccumulator(true);
    }
    return switch (this) {
      case COUNT -> new CountAccumulator(false);
      case SUM -> new SumAccumulator(argumentType.kind());
      case AVG -> new AverageAccumulator(argumentType.kind());
      case MIN, BOOL_AND -> new ExtremumAccumulator(false);
      case MAX, BOOL_OR -> new ExtremumAccumulator(true);
      case COLLECT -> new CollectAccumulator();
      case MOMENTS -> new MomentsAccumulator();
    };
  }

  private @Nullable TypeKind findResultKind(TypeKind argument) {
    return switch (this) {
      case COUNT -> TypeKind.INT8;
      case COLLECT, MOMENTS -> TypeKind.RECORD;
      case SUM, AVG ->
          switch (argument) {
            case INT2, INT4 -> this == SUM ? TypeKind.INT8 : TypeKind.NUMERIC;
            case INT8, NUMERIC -> TypeKind.NUMERIC;
            case FLOAT8, INTERVAL -> argument;
            case FLOAT4 -> this == SUM ? argument : TypeKind.FLOAT8;
            default -> null;
          };
      case MIN, MAX ->
          switch (argument) {
            case BOOLEAN, UUID, UNKNOWN, JSON, JSONB, JSON_ARRAY, COMPOSITE, COMPOSITE_ARRAY ->
                null;
            case VARCHAR, NAME, BYTE_CHAR -> TypeKind.TEXT;
            default -> argument;
          };
      case BOOL_AND, BOOL_OR -> argument == TypeKind.BOOLEAN ? argument : null;
    };
  }
}
