package dev.muro.types.function;

import dev.muro.types.TypeKind;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One overload of a scalar function or operator.
 *
 * @param variadic whether the last parameter may repeat
 */
public record FunctionDefinition(
    String name,
    List<TypeKind> parameterKinds,
    boolean variadic,
    TypeKind resultKind,
    Volatility volatility,
    FunctionBody body) {

  /** Returns the key that stored expressions use, such as {@code +(int8,int8)}. Never change it. */
  public String getSignature() {
    return parameterKinds.stream()
        .map(TypeKind::getCatalogName)
        .collect(Collectors.joining(",", name + "(", variadic ? "...)" : ")"));
  }

  /** Returns the kind expected for the argument at {@code index}. */
  public TypeKind getParameterKind(int index) {
    return parameterKinds.get(Math.min(index, parameterKinds.size() - 1));
  }

  /** Returns whether any NULL argument makes the result NULL. */
  public boolean isStrict() {
    return !(body instanceof FunctionBody.NullAware);
  }

  public boolean acceptsArguments(List<TypeKind> argumentKinds) {
    int surplusCount = argumentKinds.size() - parameterKinds.size();
    return (variadic ? surplusCount >= 0 : surplusCount == 0)
        && IntStream.range(0, argumentKinds.size())
            .allMatch(
                index ->
                    Casts.canCast(
                        argumentKinds.get(index), getParameterKind(index), CastContext.IMPLICIT));
  }
}
