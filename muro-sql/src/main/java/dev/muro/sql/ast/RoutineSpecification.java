package dev.muro.sql.ast;

import dev.muro.catalog.RoutineDescriptor;
import dev.muro.types.function.Volatility;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What CREATE FUNCTION or CREATE PROCEDURE declares.
 *
 * @param parameters include the columns of RETURNS TABLE, as outputs
 * @param hasReturnBody whether {@code body} is {@link #RETURN_BODY_PREFIX} and the expression of a
 *     RETURN clause
 */
public record RoutineSpecification(
    QualifiedName name,
    boolean isProcedure,
    List<Parameter> parameters,
    @Nullable VariableType resultType,
    boolean returnsSet,
    RoutineDescriptor.Language language,
    Volatility volatility,
    boolean strict,
    String body,
    @Nullable String searchPath,
    boolean isSecurityDefiner,
    boolean hasReturnBody) {
  /** The {@code searchPath} of {@code SET search_path FROM CURRENT}. It is not a valid list. */
  public static final String CURRENT_SEARCH_PATH = "FROM CURRENT";

  public static final String RETURN_BODY_PREFIX = "SELECT ";

  /** A parameter, whose {@code name} may be empty. */
  public record Parameter(
      String name,
      VariableType type,
      boolean isInput,
      boolean isOutput,
      @Nullable Expr defaultValue,
      boolean isVariadic) {}
}
