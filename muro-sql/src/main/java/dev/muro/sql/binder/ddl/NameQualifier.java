package dev.muro.sql.binder.ddl;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.LongNames;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.UserType;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.parser.SourceRanges;
import dev.muro.sql.parser.SqlParser;
import dev.muro.types.Identifiers;
import dev.muro.types.function.FunctionRegistry;
import java.util.List;

/** Lets {@code reader} find the routines and types that the text of {@code view} names. */
record NameQualifier(ViewDescriptor view, NameResolver reader) {
  /**
   * Returns what must precede {@code call}, so that the reader finds only {@code routine}'s name.
   */
  String formatQualifier(Expr.Call call, RoutineDescriptor routine) {
    List<RoutineDescriptor> candidates = reader.listRoutines(call.getQualifiedName());
    boolean isFound =
        !candidates.isEmpty()
            && candidates.stream().allMatch(other -> other.name().equals(routine.name()))
            && FunctionRegistry.listOverloads(call.name()).isEmpty();
    return (isFound || call.getQualifiedName().schema() != null)
        ? ""
        : Identifiers.quoteIfNeeded(Schemas.getSchema(reader.getCatalog(), routine.name())) + ".";
  }

  /**
   * Adds the schema to each name of a type or an extension's function in {@code text} for which the
   * reader would not find the view's object.
   */
  String qualifyRoutinesAndTypes(StringBuilder text, LongNames longNames) {
    SourceRanges names = new SourceRanges();
    SqlParser.parseWithRanges(text.toString(), longNames, names);
    NameResolver own = reader.enterView(view);
    names
        .getNamedNodes()
        .descendingMap()
        .forEach(
            (offset, node) -> {
              String space = text.charAt(offset) == '"' ? " " : "";
              if (node instanceof TypeName type
                  && own.findRowType(type).isPresent()
                  && !own.findRowType(type).equals(reader.findRowType(type))) {
                // The table may have another name now.
                text.replace(
                    offset,
                    requireNonNull(names.findRange(node)).end(),
                    space + ViewDefinition.formatType(reader.getCatalog(), own.resolveType(type)));
                return;
              }
              listObjects(own, node).stream()
                  .findFirst()
                  .filter(name -> !listObjects(reader, node).contains(name))
                  .ifPresent(
                      name ->
                          text.insert(
                              offset.intValue(),
                              space
                                  + Identifiers.quoteIfNeeded(
                                      Schemas.getSchema(reader.getCatalog(), name))
                                  + "."));
            });
    return text.toString();
  }

  /**
   * Returns the stored names that the call of an extension or the type name {@code node} can
   * denote, if it is unqualified.
   */
  private static List<String> listObjects(NameResolver resolver, Object node) {
    if (node instanceof Expr.Call call && call.getQualifiedName().schema() == null) {
      return resolver.findExtensionOfFunction(call.getQualifiedName()).isPresent()
          ? List.of(call.name())
          : List.of();
    }
    if (node instanceof TypeName type && type.schema() == null) {
      QualifiedName resolved = resolver.resolveTypeName(new QualifiedName(null, type.name()));
      return NameResolver.isUserObject(resolved)
              && UserType.findType(resolver.getCatalog(), resolved.name()).isPresent()
          ? List.of(resolved.name())
          : List.of();
    }
    return List.of();
  }
}
