package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Extension;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** An extension whose functions are in the schema {@code public}. {@code comment} may be empty. */
public record InstalledExtension(Extension extension, String comment) implements SchemaObject {
  public static boolean isInstalled(Catalog catalog, Extension extension) {
    return catalog.listObjects(InstalledExtension.class).stream()
        .anyMatch(installed -> installed.extension == extension);
  }

  /** Returns the installed extension that has a function with the unqualified {@code name}. */
  public static Optional<Extension> findByFunction(Catalog catalog, String name) {
    return Extension.findByFunction(name).filter(extension -> isInstalled(catalog, extension));
  }

  /** Returns what {@link ViewDescriptor#dependencies} has for {@code extension}. */
  public static String getDependencyName(Extension extension) {
    return "extension (" + extension.getSqlName() + ")";
  }

  public static Catalog putExtension(Catalog catalog, Extension extension, String comment) {
    return replaceExtension(
        catalog, extension, List.of(new InstalledExtension(extension, comment)));
  }

  /**
   * Removes {@code extension}, and with {@code cascade} the views and bound routines that use it.
   */
  public static Catalog dropExtension(Catalog catalog, Extension extension, boolean cascade) {
    Catalog result = Views.dropDefinitions(catalog, List.of(getDependencyName(extension)), cascade);
    Predicate<Expression> isCall =
        node ->
            node instanceof Expression.Call call
                && call.getName().startsWith(Extension.PREFIX)
                && Extension.findByFunction(call.getName().substring(Extension.PREFIX.length()))
                    .equals(Optional.of(extension));
    List<String> dependents = new ArrayList<>();
    result.listObjects(RoutineDescriptor.class).stream()
        .filter(routine -> routine.containsDefaultNode(isCall))
        .forEach(routine -> dependents.add(routine.getSignature()));
    for (String name : result.tables().values().stream().map(TableDescriptor::name).toList()) {
      var _ =
          result
              .getIdleTable(name)
              .mapDefinitions(
                  UnaryOperator.identity(),
                  expression -> {
                    if (Expressions.containsNode(expression, isCall)) {
                      dependents.add("table " + name);
                    }
                    return expression;
                  });
    }
    if (!dependents.isEmpty()) {
      MuroException error =
          Views.createDependencyError(getDependencyName(extension), dependents.getFirst());
      throw cascade
          ? new MuroException(
              SqlState.FEATURE_NOT_SUPPORTED,
              error.getMessage() + ", and CASCADE to that is not supported")
          : error;
    }
    return replaceExtension(result, extension, List.of());
  }

  private static Catalog replaceExtension(
      Catalog catalog, Extension extension, List<InstalledExtension> added) {
    return SchemaObjects.replaceObjects(
        catalog,
        object ->
            object instanceof InstalledExtension installed && installed.extension == extension,
        added);
  }
}
