package dev.muro.sql.binder.routine;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.common.CancellationScope;
import dev.muro.sql.parser.RoutineParser;
import dev.muro.types.NameString;
import dev.muro.types.SearchPath;
import dev.muro.types.function.Volatility;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a routine can reach a statement that writes or locks rows. Unlike {@link
 * RoutineUsage}, it follows only calls, and only into the schemas in which they can be resolved.
 */
final class WritingRoutines {
  /** The words with which a routine can change its own search path. */
  private static final Set<String> PATH_WORDS =
      Set.of("set_config", SearchPath.SETTING_NAME, "schema", "role", "reset");

  /** A routine with the schemas of its caller's path, which are null if they are unknown. */
  private record Call(RoutineDescriptor routine, @Nullable List<String> schemas) {}

  private final Catalog catalog;
  private final Deque<Call> pending = new ArrayDeque<>();
  private final Set<Call> seenCalls = new HashSet<>();
  private final Set<String> seenViewNames = new HashSet<>();

  private WritingRoutines(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * {@code writeFilter} tells from the words of a single body whether that writes. For a
   * non-volatile {@code routine}, only volatile bodies count.
   */
  static boolean mayWrite(
      Catalog catalog,
      RoutineDescriptor routine,
      SearchPath path,
      Predicate<Set<String>> writeFilter) {
    WritingRoutines search = new WritingRoutines(catalog);
    search.addCall(routine, path.schemas());
    while (!search.pending.isEmpty()) {
      CancellationScope.checkCancellation();
      Call call = search.pending.remove();
      Set<String> words = RoutineParser.collectWords(call.routine(), catalog);
      if (writeFilter.test(words)
          && (routine.volatility() == Volatility.VOLATILE
              || call.routine().volatility() == Volatility.VOLATILE)) {
        return true;
      }
      // A changed path can outlast the routine.
      if (!Collections.disjoint(words, PATH_WORDS) && search.seenCalls.size() > 1) {
        search.addCall(routine, null);
      }
      search.addCallees(call, words);
    }
    return false;
  }

  private void addCallees(Call call, Set<String> words) {
    RoutineDescriptor routine = call.routine();
    String pathText = routine.searchPath();
    List<String> schemas = pathText == null ? call.schemas() : SearchPath.parse(pathText).schemas();
    // $user denotes a role that is known only at the call.
    if ((pathText == null ? routine.isSecurityDefiner() : pathText.contains("$user"))
        || !Collections.disjoint(words, PATH_WORDS)) {
      schemas = null;
    }

    if (routine.boundBody() != null) {
      addDependencies(routine.boundBody());
      return;
    }
    for (NameString name : RoutineParser.listCalledNames(routine, catalog)) {
      for (RoutineDescriptor callee : catalog.listObjects(RoutineDescriptor.class)) {
        NameString stored = Schemas.splitName(catalog, callee.name());
        if (stored.name().equals(name.name())
            && isVisible(Schemas.getSchema(catalog, callee.name()), name.schema(), schemas)) {
          addCall(callee, schemas);
        }
      }
    }
    catalog.views().values().stream()
        .filter(view -> words.contains(Schemas.splitName(catalog, view.name()).name()))
        .forEach(this::addDependencies);
  }

  private static boolean isVisible(
      String schema, @Nullable String qualifier, @Nullable List<String> schemas) {
    return SearchPath.isTemporarySchema(schema)
        || (qualifier != null
            ? qualifier.equals(schema)
            : schemas == null || schemas.contains(schema));
  }

  private void addDependencies(ViewDescriptor definition) {
    if (seenViewNames.add(definition.name())) {
      for (String name : definition.dependencies()) {
        catalog.findRoutine(name).ifPresent(callee -> addCall(callee, null));
        Stream.ofNullable(catalog.views().get(name)).forEach(this::addDependencies);
      }
    }
  }

  private void addCall(RoutineDescriptor routine, @Nullable List<String> schemas) {
    Call call = new Call(routine, schemas);
    if (seenCalls.add(call)) {
      pending.add(call);
    }
  }
}
