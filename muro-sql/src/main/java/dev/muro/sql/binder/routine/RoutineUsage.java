package dev.muro.sql.binder.routine;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.TriggeredActions;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.dependency.Dependency;
import dev.muro.catalog.postgres.BaseTable;
import dev.muro.common.CancellationScope;
import dev.muro.common.Span;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.query.SystemCatalogBinder;
import dev.muro.sql.parser.RoutineParser;
import dev.muro.sql.plan.FunctionEffects;
import dev.muro.types.SearchPath;
import dev.muro.types.StoredNames;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import dev.muro.types.function.LockFunctions;
import dev.muro.types.function.Volatility;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects what the functions of one statement may do. A routine's statements are bound only when
 * they run, so its words decide.
 */
public final class RoutineUsage {
  private static final Set<String> WRITING_KEYWORDS =
      Set.of(
          "insert",
          "update",
          "delete",
          RoutineParser.DYNAMIC_MARKER,
          RoutineParser.SCHEMA_CHANGE_MARKER);

  private final NameResolver resolver;
  private @Nullable Set<String> storedNames;
  private final Set<Span> readSpans = new LinkedHashSet<>();
  private final Set<Span> stableReadSpans = new LinkedHashSet<>();
  private final Set<BaseTable> catalogTables = EnumSet.noneOf(BaseTable.class);
  private boolean callsRoutines;
  private boolean hasStableReadInCheck;
  private boolean readsCatalog;
  private boolean hasSideEffects;
  private boolean needsGateway;
  private boolean writesRows;

  /** Unlike {@link #writesRows}, it ignores the namesakes that no call can reach. */
  private boolean callsWritingRoutine;

  /** Whether a non-volatile routine may call a writing one. */
  private boolean hasIndirectWrite;

  private boolean allowsIndirectWrites;

  private boolean sharesLocks;
  private boolean hasLockingClause;
  private boolean hasKeyShareClause;
  private final Set<Integer> keyLockedTableIds = new HashSet<>(0);
  private boolean acquiresAdvisoryLock;

  /** Whether a volatile routine may read tables or the catalog. */
  private boolean hasVolatileReads;

  public RoutineUsage(NameResolver resolver) {
    this.resolver = resolver;
  }

  public void recordGatewayCall(Expression call) {
    hasSideEffects |= GatewayFunctions.hasSideEffects(call);
    acquiresAdvisoryLock |=
        Expressions.containsNode(
            call,
            node ->
                node instanceof Expression.Call function
                    && LockFunctions.acquiresAdvisoryLock(function.getName()));
    readsCatalog |=
        call instanceof Expression.Call function
            && (GatewayFunctions.SEQUENCE_FUNCTION_NAMES.contains(function.getName())
                || function.getName().equals("lastval"));
    recordGatewayCall();
  }

  public void recordGatewayCall() {
    needsGateway = true;
  }

  public void recordCatalogRead() {
    readsCatalog = true;
  }

  public void recordCatalogRead(BaseTable table) {
    recordCatalogRead();
    catalogTables.add(table);
    resolver.addDependency(Dependency.of(table));
  }

  public void recordTableLock() {
    sharesLocks = true;
  }

  public void recordKeyLock(int tableId) {
    keyLockedTableIds.add(tableId);
  }

  public void recordKeyShareClause() {
    hasKeyShareClause = true;
  }

  public void recordLockingClause(boolean exclusive) {
    hasLockingClause = true;
    sharesLocks |= !exclusive;
  }

  public boolean needsGateway() {
    return needsGateway;
  }

  public boolean callsWritingRoutine() {
    return callsWritingRoutine;
  }

  public boolean hasIndirectWrite() {
    return hasIndirectWrite;
  }

  /** Makes a non-volatile routine count as writing if it may call a writing one. */
  public void allowIndirectWrites() {
    allowsIndirectWrites = true;
  }

  public boolean writesRows() {
    return writesRows;
  }

  /**
   * Records the triggers and referential actions of a modification, and those that they set off.
   */
  public void recordTriggeredActions(TriggeredActions actions) {
    Catalog catalog = resolver.getCatalog();
    for (TriggeredActions reached : actions.computeClosure(catalog)) {
      if (!actions.references().isEmpty()) {
        addDependencies(reached.table().name());
        addReadSpans(reached.table(), readSpans);
        // A default or a check of the table may use a sequence or the catalog.
        needsGateway = true;
        hasSideEffects = true;
        writesRows = true;
      }
      reached.references().stream()
          .flatMap(reference -> reference.listRoutines(catalog).stream())
          .forEach(routine -> recordRoutineCall(routine, false));
      for (TriggerDescriptor trigger : reached.triggers()) {
        RoutineDescriptor function =
            RoutineDescriptor.resolveKey(catalog, trigger.getFunctionSignature());
        recordRoutineCall(
            function, !trigger.isBefore() && function.volatility() == Volatility.VOLATILE);
      }
    }
  }

  void recordStableReadInCheck() {
    hasStableReadInCheck = true;
  }

  /** Returns whether a check calls a STABLE routine that may read a table. */
  public boolean hasStableReadInCheck() {
    return hasStableReadInCheck;
  }

  /** Records a statement that needs a read-write transaction to call {@code triggers}. */
  void recordTriggerCalls(List<TriggerDescriptor> triggers) {
    triggers.forEach(
        trigger ->
            recordRoutineCall(
                RoutineDescriptor.resolveKey(resolver.getCatalog(), trigger.getFunctionSignature()),
                false));
    needsGateway = true;
    callsRoutines = true;
    hasSideEffects = true;
    writesRows = true;
  }

  /**
   * Returns the words of {@code routine}, of the routines and views that it names, and of the
   * triggers that it may fire.
   */
  Set<String> collectWords(RoutineDescriptor routine) {
    Catalog catalog = resolver.getCatalog();
    Set<String> words = new TreeSet<>();
    Set<String> expandedWords = new HashSet<>();
    Set<String> writtenNames = new HashSet<>();
    Deque<RoutineDescriptor> pending = new ArrayDeque<>(List.of(routine));
    while (!pending.isEmpty()) {
      RoutineDescriptor next = pending.remove();
      for (String word : RoutineParser.collectWords(next, catalog)) {
        // Each schema can have a routine with the same words.
        if (expandedWords.add(word)) {
          CancellationScope.checkCancellation();
          addWord(word, words, pending);
        }
      }
      ViewDescriptor boundBody = next.boundBody();
      if (boundBody != null) {
        addDependencyNames(boundBody, words, pending);
      }
      String pathText = boundBody == null ? next.searchPath() : boundBody.searchPath();
      SearchPath path = pathText == null ? resolver.getSearchPath() : SearchPath.parse(pathText);
      if (path.schemas().contains(SearchPath.INFORMATION_SCHEMA)) {
        words.add(SearchPath.INFORMATION_SCHEMA);
      }
      if (!Collections.disjoint(words, WRITING_KEYWORDS)) {
        for (String word : List.copyOf(words)) {
          if (writtenNames.add(word)) {
            CancellationScope.checkCancellation();
            catalog.findTable(word).ifPresent(table -> addTriggeredNames(table, words, pending));
          }
        }
      }
    }
    return words;
  }

  private void addTriggeredNames(
      TableDescriptor table, Set<String> names, Deque<RoutineDescriptor> pending) {
    Catalog catalog = resolver.getCatalog();
    for (TriggeredActions actions : TriggeredActions.findForAllWrites(catalog, table)) {
      for (TriggeredActions reached : actions.computeClosure(catalog)) {
        addName(reached.table().name(), names, pending);
        reached.triggers().forEach(trigger -> addName(trigger.functionName(), names, pending));
      }
    }
  }

  /** A seek finds the key of its parent row through the ancestors. */
  private void addReadSpans(TableDescriptor table, Set<Span> spans) {
    for (TableDescriptor member = table;
        member != null;
        member = resolver.getCatalog().findParent(member)) {
      spans.addAll(member.listSpans());
    }
  }

  /**
   * Records a call of {@code routine}, and returns whether it or a routine that it names may write
   * or lock rows.
   *
   * @param runsAfterWrites whether it runs only once the statement has written all its rows
   */
  boolean recordRoutineCall(RoutineDescriptor routine, boolean runsAfterWrites) {
    Catalog catalog = resolver.getCatalog();
    Set<String> words = collectWords(routine);
    Set<Span> spans = new LinkedHashSet<>();
    for (String word : words) {
      addDependencies(word);
      catalog.findTable(word).ifPresent(table -> addReadSpans(table, spans));
    }
    boolean isDynamic = words.contains(RoutineParser.DYNAMIC_MARKER);
    if (isDynamic) {
      catalog.tables().values().forEach(table -> spans.addAll(table.listSpans()));
      sharesLocks = true;
    }
    readSpans.addAll(spans);
    if (routine.volatility() != Volatility.VOLATILE) {
      stableReadSpans.addAll(spans);
    }
    if (words.stream().anyMatch(SystemCatalogBinder::isCatalogName) || isDynamic) {
      SystemCatalogBinder.SCHEMA_TABLES.forEach(this::recordCatalogRead);
    }
    acquiresAdvisoryLock |= words.stream().anyMatch(this::mayAcquireAdvisoryLock);
    hasVolatileReads |=
        routine.volatility() == Volatility.VOLATILE
            && !(spans.isEmpty() && catalogTables.isEmpty());
    sharesLocks |= hasSharedLock(words);
    boolean writesIndirectly =
        routine.volatility() != Volatility.VOLATILE
            && !routine.returnsTrigger()
            && hasWrite(words)
            && WritingRoutines.mayWrite(
                catalog, routine, resolver.getSearchPath(), RoutineUsage::hasWrite);
    hasIndirectWrite |= writesIndirectly;
    boolean writes =
        (routine.volatility() == Volatility.VOLATILE && hasWrite(words))
            || (writesIndirectly && allowsIndirectWrites);
    needsGateway = true;
    callsRoutines = true;
    if (runsAfterWrites) {
      return writes;
    }
    hasSideEffects |=
        Stream.concat(
                Stream.of(routine),
                words.stream().flatMap(word -> catalog.listRoutines(word).stream()))
            .anyMatch(called -> called.volatility() == Volatility.VOLATILE);
    writesRows |= writes;
    // The effects stay an upper bound. The result decides where a call is refused.
    boolean reachesWrite =
        writes
            && WritingRoutines.mayWrite(
                catalog, routine, resolver.getSearchPath(), RoutineUsage::hasWrite);
    callsWritingRoutine |= reachesWrite;
    return reachesWrite;
  }

  private static boolean hasWrite(Set<String> words) {
    return !Collections.disjoint(words, WRITING_KEYWORDS) || hasSharedLock(words);
  }

  private static boolean hasSharedLock(Set<String> words) {
    return words.containsAll(List.of("for", "share")) || words.contains("lock");
  }

  public FunctionEffects getEffects() {
    return needsGateway || hasLockingClause || readsCatalog
        ? new FunctionEffects(
            needsGateway,
            callsRoutines,
            readsCatalog || callsRoutines,
            Set.copyOf(catalogTables),
            hasSideEffects,
            writesRows,
            sharesLocks || hasKeyShareClause,
            hasKeyShareClause && !sharesLocks,
            hasLockingClause,
            Set.copyOf(keyLockedTableIds),
            acquiresAdvisoryLock,
            acquiresAdvisoryLock && hasVolatileReads,
            List.copyOf(readSpans),
            List.copyOf(stableReadSpans),
            resolver.getSystemViews())
        : FunctionEffects.NONE;
  }

  private void addDependencies(String word) {
    resolver.addDependency(new Dependency(Dependency.Kind.IDENTIFIER, word));
    BaseTable searchedTable =
        switch (word) {
          case "nextval",
              "currval",
              "setval",
              "pg_sequence_last_value",
              "pg_get_serial_sequence",
              "regclass" ->
              BaseTable.RELATIONS;
          case "regtype" -> BaseTable.TYPES;
          case "regproc" -> BaseTable.ROUTINES;
          // A view's dependencies lack the types that its text names.
          default -> resolver.getCatalog().views().containsKey(word) ? BaseTable.ENUM_LABELS : null;
        };
    if (searchedTable != null) {
      resolver.addDependency(Dependency.of(searchedTable));
    }
  }

  /** A view's dependencies lack the built-in functions that its text names. */
  private boolean mayAcquireAdvisoryLock(String word) {
    ViewDescriptor view = resolver.getCatalog().views().get(word);
    return LockFunctions.acquiresAdvisoryLock(word)
        || (view != null && view.sql().toLowerCase(Locale.ROOT).contains("_advisory_"));
  }

  /** Adds {@code word}, and the objects of that name in other schemas than {@code public}. */
  private void addWord(String word, Set<String> names, Deque<RoutineDescriptor> pending) {
    Catalog catalog = resolver.getCatalog();
    Stream<String> temporaryNames =
        Stream.ofNullable(resolver.getSearchPath().temporarySchema())
            .map(schema -> StoredNames.join(schema, word));
    Stream.concat(Schemas.listNamesakes(catalog, word).stream(), temporaryNames)
        .filter(name -> name.equals(word) || getStoredNames().contains(name))
        .forEach(name -> addName(name, names, pending));
  }

  private Set<String> getStoredNames() {
    if (storedNames == null) {
      storedNames = Schemas.collectStoredNames(resolver.getCatalog());
    }
    return storedNames;
  }

  private void addName(String name, Set<String> names, Deque<RoutineDescriptor> pending) {
    Catalog catalog = resolver.getCatalog();
    if (names.add(name)) {
      pending.addAll(catalog.listRoutines(name));
      ViewDescriptor view = catalog.views().get(name);
      if (view != null) {
        addDependencyNames(view, names, pending);
      }
    }
  }

  private void addDependencyNames(
      ViewDescriptor view, Set<String> names, Deque<RoutineDescriptor> pending) {
    Catalog catalog = resolver.getCatalog();
    for (String dependency : view.dependencies()) {
      addName(
          catalog.findRoutine(dependency).map(RoutineDescriptor::name).orElse(dependency),
          names,
          pending);
    }
  }
}
