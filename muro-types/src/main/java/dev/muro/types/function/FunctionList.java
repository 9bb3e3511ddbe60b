package dev.muro.types.function;

import dev.muro.types.TypeKind;
import java.util.ArrayList;
import java.util.List;

/** Collects function definitions while the registry is initialized. */
final class FunctionList {
  private final List<FunctionDefinition> definitions = new ArrayList<>();

  /** Adds an immutable function of one argument. */
  void addUnary(String name, TypeKind parameter, TypeKind result, FunctionBody.Unary body) {
    add(
        new FunctionDefinition(
            name, List.of(parameter), false, result, Volatility.IMMUTABLE, body));
  }

  /** Adds an immutable function of two arguments. */
  void addBinary(
      String name, TypeKind left, TypeKind right, TypeKind result, FunctionBody.Binary body) {
    add(
        new FunctionDefinition(
            name, List.of(left, right), false, result, Volatility.IMMUTABLE, body));
  }

  void addImmutable(
      String name, List<TypeKind> parameters, TypeKind result, FunctionBody.Strict body) {
    add(new FunctionDefinition(name, parameters, false, result, Volatility.IMMUTABLE, body));
  }

  void addStable(
      String name, List<TypeKind> parameters, TypeKind result, FunctionBody.Strict body) {
    add(new FunctionDefinition(name, parameters, false, result, Volatility.STABLE, body));
  }

  void addVolatile(
      String name, List<TypeKind> parameters, TypeKind result, FunctionBody.Strict body) {
    add(new FunctionDefinition(name, parameters, false, result, Volatility.VOLATILE, body));
  }

  /** Adds an immutable function whose last parameter may repeat. */
  void addVariadic(
      String name, List<TypeKind> parameters, TypeKind result, FunctionBody.NullAware body) {
    add(new FunctionDefinition(name, parameters, true, result, Volatility.IMMUTABLE, body));
  }

  /** Adds an immutable function that is also called for NULL arguments. */
  void addNullAware(
      String name, List<TypeKind> parameters, TypeKind result, FunctionBody.NullAware body) {
    add(new FunctionDefinition(name, parameters, false, result, Volatility.IMMUTABLE, body));
  }

  List<FunctionDefinition> getDefinitions() {
    return List.copyOf(definitions);
  }

  void add(FunctionDefinition definition) {
    definitions.add(definition);
  }
}
