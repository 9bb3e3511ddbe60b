package dev.muro.planner;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SliceRange;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.postgres.BaseTable;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.cost.CostModel;
import dev.muro.exec.modify.RowModifier;
import dev.muro.exec.modify.UpsertProgram;
import dev.muro.exec.modify.WriteProgram;
import dev.muro.exec.operator.OperatorFactory;
import dev.muro.exec.operator.PlanCompiler;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.TableRead;
import dev.muro.exec.program.ReadProgram;
import dev.muro.planner.physical.ParameterClass;
import dev.muro.planner.physical.PhysicalPlan;
import dev.muro.planner.physical.PlanRank;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.shipping.ShippablePlan;
import dev.muro.sql.plan.FunctionEffects;
import dev.muro.table.delta.DeferredUpdate;
import dev.muro.table.delta.ScanFilter;
import dev.muro.table.read.ColumnLocks;
import dev.muro.txn.api.FieldLock;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A planned and compiled statement. Immutable: sessions may share it and run it concurrently. */
public final class StatementPlan {
  /** What the statement returns. */
  enum Output {
    ROWS,
    EXPLAIN,
    EXPLAIN_ANALYZE
  }

  private final Catalog catalog;
  private final PhysicalPlan physical;
  private final OperatorFactory root;
  private final @Nullable RowModifier modifier;
  private final @Nullable DeferredUpdate deferredUpdate;
  private final @Nullable WriteProgram writeProgram;
  private final @Nullable UpsertProgram upsertProgram;
  private final @Nullable StepPlans steps;
  private final FunctionEffects effects;
  private final Output output;
  private final QueryOutput queryOutput;
  private final boolean isDistributed;
  private final boolean locksRows;
  private final boolean isRepeatable;
  private final long layoutVersion;
  private final int protocolVersion;
  private final CostModel costModel;
  private final Set<NodeId> unreachableNodes;
  private final @Nullable EvaluationContext plannedEvaluation;
  private final ParameterClass parameterClass;
  private final List<Span> readSpans;
  private final List<Span> snapshotSpans;
  private final Map<Integer, BitSet> readColumns = new TreeMap<>();
  private final @Nullable ShippablePlan shippablePlan;
  private final @Nullable ReadProgram readProgram;
  private final boolean hasFilteredScan;
  private final Map<Integer, Long> readFields = new TreeMap<>();
  private final ColumnLocks columnLocks;

  StatementPlan(
      PlanningEnvironment environment,
      PhysicalPlan physical,
      @Nullable RowModifier modifier,
      @Nullable DeferredUpdate deferredUpdate,
      @Nullable StepPlans steps,
      FunctionEffects effects,
      Output output,
      boolean isRepeatable,
      EvaluationContext evaluation,
      ParameterClass parameterClass,
      QueryOutput queryOutput) {
    this.parameterClass = parameterClass;
    this.queryOutput = queryOutput;
    this.isRepeatable = isRepeatable;
    this.effects = effects;
    this.steps = steps;
    this.plannedEvaluation = physical.isShort() ? null : evaluation;
    this.deferredUpdate = deferredUpdate;
    this.catalog = environment.catalog();
    this.physical = physical;
    this.root =
        PlanCompiler.compileStatement(
            physical.root(), modifier == null ? null : modifier.getSequenceDemand());
    this.modifier = modifier;
    this.upsertProgram =
        modifier != null && steps == null && output == Output.ROWS
            ? UpsertProgram.compile(modifier, physical.root(), effects)
            : null;
    this.writeProgram =
        modifier != null && steps == null && output == Output.ROWS
            ? WriteProgram.compile(modifier, physical.root(), deferredUpdate, effects)
            : null;
    this.output = output;
    this.isDistributed = physical.isDistributed();
    this.costModel = environment.costModel();
    this.unreachableNodes = environment.unreachableNodes();
    this.layoutVersion = environment.layout().getVersion();
    this.protocolVersion = environment.topology().getMembership().activeVersion();
    Set<Integer> keySpaceIds = new TreeSet<>();
    boolean hasLockingRead = false;
    for (PhysicalPlan.OperatorEstimate operator : physical.operators()) {
      hasLockingRead |= addReads(operator.node(), keySpaceIds, readColumns);
    }
    this.locksRows = hasLockingRead || steps != null || effects.writesRows();
    if (steps != null) {
      steps.steps().forEach(step -> addKeySpaces(step.plan().snapshotSpans, keySpaceIds));
    }
    this.snapshotSpans = addKeySpaces(effects.stableReadSpans(), keySpaceIds);
    this.readSpans = addKeySpaces(effects.readSpans(), keySpaceIds);
    this.columnLocks = chooseColumnLocks(effects, listModifiers());
    this.readProgram =
        output == Output.ROWS
                && physical.isShort()
                && !queryOutput.followsSettings()
                && !effects.hasLockingClause()
                && !needsTransaction()
                && !effects.needsGateway()
            ? ReadProgram.compile(physical.root(), catalog)
            : null;
    hasFilteredScan =
        readProgram != null
            && physical.operators().stream().anyMatch(each -> isFilteredScan(each.node()));
    readColumns.forEach(
        (tableId, columns) ->
            readFields.put(
                tableId, ColumnLocks.computeReadFields(catalog.getTable(tableId), columns)));
    this.shippablePlan =
        output == Output.ROWS
                && modifier == null
                && !locksRows
                && !effects.needsGateway()
                && !queryOutput.followsSettings()
            ? ShippablePlan.create(physical, catalog)
            : null;
  }

  private static ColumnLocks chooseColumnLocks(
      FunctionEffects effects, List<RowModifier> modifiers) {
    if (effects.hasLockingClause() || effects.sharesLocks()) {
      // The scan of an UPDATE must not lock the keys of its rows, and is told apart only by table.
      Set<Integer> keyLockedTableIds = new TreeSet<>(effects.keyLockedTableIds());
      modifiers.forEach(each -> keyLockedTableIds.remove(each.getTable().id()));
      return new ColumnLocks(
          effects.sharesOnlyKeys()
              ? ColumnLocks.SharedScope.KEY_SHARE
              : ColumnLocks.SharedScope.ROW,
          Map.of(),
          keyLockedTableIds);
    }
    Map<Integer, Long> assignedFields = new TreeMap<>();
    for (RowModifier each : modifiers) {
      assignedFields.merge(
          each.getTable().id(), each.getAssignedFields(), (left, right) -> left | right);
    }
    return new ColumnLocks(ColumnLocks.SharedScope.PROJECTION, assignedFields, Set.of());
  }

  ColumnLocks getColumnLocks() {
    return columnLocks;
  }

  Set<NodeId> getUnreachableNodes() {
    return unreachableNodes;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public PhysicalPlan getPhysicalPlan() {
    return physical;
  }

  /** Returns whether it writes or locks rows, and so runs only in a read-write transaction. */
  public boolean needsTransaction() {
    return (modifier != null || locksRows) && output != Output.EXPLAIN;
  }

  /** Returns whether it cannot run on an adaptive snapshot, or is too long to be restarted. */
  public boolean needsFixedSnapshot() {
    return !physical.isShort() && output != Output.EXPLAIN && !readSpans.isEmpty();
  }

  /**
   * Returns whether it may have FOR SHARE, so that its reads must keep their rows from changing.
   */
  public boolean sharesLocks() {
    return effects.sharesLocks();
  }

  public boolean callsRoutines() {
    return effects.callsRoutines();
  }

  public Set<BaseTable> getCatalogTables() {
    return effects.catalogTables();
  }

  /** Returns whether its result must agree with a snapshot even if it reads no table. */
  public boolean readsDefinitions() {
    return callsRoutines() || !getCatalogTables().isEmpty();
  }

  /** Returns whether it is an INSERT that reads only to check its constraints. */
  public boolean isBlindInsert() {
    return modifier != null
        && steps == null
        && readSpans.isEmpty()
        && !modifier.resolvesConflicts();
  }

  /** Returns all keys that a query may read, for which its snapshot must be fresh. */
  public List<Span> getReadSpans() {
    return readSpans;
  }

  /** Returns the parameters and settings that the plan was made for; null if it suits all. */
  public @Nullable EvaluationContext getPlannedEvaluation() {
    return plannedEvaluation;
  }

  ParameterClass getParameterClass() {
    return parameterClass;
  }

  PlanRank getRank() {
    return steps == null
        ? physical.getRank()
        : steps.steps().stream()
            .map(step -> step.plan().getRank())
            .reduce(PlanRank::plus)
            .orElseThrow();
  }

  /** Returns whether it only reads tables, all as of its start, and is not short. */
  public boolean isAnalyticQuery() {
    return output == Output.ROWS
        && needsFixedSnapshot()
        && !needsTransaction()
        && !effects.mayReadOwnWrites();
  }

  /**
   * Returns a {@link FieldLock} mask of the columns that it reads, by the key spaces that have one.
   */
  public Map<Integer, Long> getReadFields() {
    return readFields;
  }

  /** Returns the columns that the operators read, by table identifier. */
  Map<Integer, BitSet> getReadColumns() {
    return readColumns;
  }

  OperatorFactory getRoot() {
    return root;
  }

  @Nullable RowModifier getModifier() {
    return modifier;
  }

  int getProtocolVersion() {
    return protocolVersion;
  }

  @Nullable DeferredUpdate getDeferredUpdate() {
    return deferredUpdate;
  }

  public @Nullable UpsertProgram getUpsertProgram() {
    return upsertProgram;
  }

  @Nullable WriteProgram getWriteProgram() {
    return writeProgram;
  }

  /**
   * Returns whether it overwrites rows that only their keys select, and so can repair empty ones.
   */
  boolean overwritesRows() {
    return modifier != null
        && modifier.ignoresOldValues()
        && steps == null
        && physical.root() instanceof PlanNode.IndexSeek seek
        && seek.read().filter().equals(Expression.Constant.TRUE);
  }

  /** Returns the steps that run in place of the root, if it has any. */
  @Nullable StepPlans getSteps() {
    return steps;
  }

  FunctionEffects getEffects() {
    return effects;
  }

  /** Returns the keys that the statement and its stable routines read as of its start. */
  List<Span> getSnapshotSpans() {
    return snapshotSpans;
  }

  /** Returns whether the statement or its constraints may read or write {@code table}. */
  boolean dependsOnTable(TableDescriptor table) {
    // A seek reads the ancestors of its table only for their keys, which must still match its rows.
    return ((effects.callsRoutines() || effects.writesRows() || steps != null)
            ? mayReadKeysOf(table)
            : readColumns.containsKey(table.id()))
        || listModifiers().stream()
            .map(RowModifier::getTable)
            .anyMatch(
                own ->
                    own.id() == table.id()
                        || hasForeignKey(own, table)
                        || hasForeignKey(table, own));
  }

  /**
   * Fails with 55006 unless a running execution stays correct after a routine has changed {@code
   * before} to {@code after}. Fences guard it against the changes of other transactions.
   */
  void checkCanContinueIn(Catalog before, Catalog after) {
    // A write also depends on the tables that reference its own or are stored with it.
    boolean writes = !listModifiers().isEmpty();
    for (TableDescriptor table : catalog.tables().values()) {
      if ((writes || readColumns.containsKey(table.id()))
          && (!Objects.equals(before.tables().get(table.id()), after.tables().get(table.id()))
              || (writes
                  && !before.listForeignKeysTo(table).equals(after.listForeignKeysTo(table))))) {
        throw new MuroException(
            SqlState.OBJECT_IN_USE,
            "cannot change table \"" + table.name() + "\" during a statement that depends on it");
      }
    }
  }

  boolean mayReadKeysOf(TableDescriptor table) {
    return readSpans.contains(StorageKeys.createSpan(table.id(), StorageKeys.ALL_SUFFIXES));
  }

  private static boolean hasForeignKey(TableDescriptor source, TableDescriptor target) {
    return source.foreignKeys().stream().anyMatch(key -> key.referencedTableId() == target.id());
  }

  /** Returns the modifications of all steps. */
  List<RowModifier> listModifiers() {
    if (steps != null) {
      return steps.steps().stream().flatMap(step -> step.plan().listModifiers().stream()).toList();
    }
    return modifier == null ? List.of() : List.of(modifier);
  }

  QueryOutput getQueryOutput() {
    return queryOutput;
  }

  Output getOutput() {
    return output;
  }

  /** Returns whether every execution on one snapshot has the same rows, in some order. */
  boolean isRepeatable() {
    return isRepeatable;
  }

  boolean isDistributed() {
    return isDistributed;
  }

  /** Returns null unless another node could run the plan in fewer wide-area round trips. */
  @Nullable ShippablePlan getShippablePlan() {
    return shippablePlan;
  }

  /**
   * Returns whether the operators would validate fewer rows than the read program, since only their
   * scans carry a {@link ScanFilter}.
   */
  public boolean hasFilteredScan() {
    return hasFilteredScan;
  }

  private static boolean isFilteredScan(PlanNode node) {
    return node instanceof PlanNode.IndexSeek seek
        && seek.access().keys().stream()
            .anyMatch(key -> key.size() < seek.access().index().columns().size())
        && ScanFilter.compile(seek.read().table(), seek.access().index(), seek.read().filter())
            != null;
  }

  @Nullable ReadProgram getReadProgram() {
    return readProgram;
  }

  CostModel getCostModel() {
    return costModel;
  }

  long getLayoutVersion() {
    return layoutVersion;
  }

  /** Adds the key spaces of {@code spans} to {@code keySpaceIds}, and returns all of those. */
  private static List<Span> addKeySpaces(List<Span> spans, Set<Integer> keySpaceIds) {
    spans.forEach(span -> keySpaceIds.add(StorageKeys.getKeySpaceId(span.start())));
    return keySpaceIds.stream()
        .map(id -> StorageKeys.createSpan(id, StorageKeys.ALL_SUFFIXES))
        .toList();
  }

  /** Returns the part of {@link #getReadSpans} that routines may read. */
  List<Span> listRoutineKeySpaces() {
    return addKeySpaces(effects.readSpans(), new TreeSet<>());
  }

  /** Returns the part of {@link #getReadSpans} that {@code node} may read, without its inputs. */
  List<Span> listKeySpaces(PlanNode node) {
    Set<Integer> keySpaceIds = new TreeSet<>();
    var _ = addReads(node, keySpaceIds, new TreeMap<>());
    return addKeySpaces(List.of(), keySpaceIds);
  }

  /** Adds what {@code node} reads, and returns whether it takes exclusive locks. */
  private boolean addReads(PlanNode node, Set<Integer> keySpaceIds, Map<Integer, BitSet> columns) {
    return switch (node) {
      case PlanNode.ReplicaScan scan -> addKeySpaces(scan.read(), null, keySpaceIds, columns);
      case PlanNode.RangeScan scan -> addKeySpaces(scan.read(), null, keySpaceIds, columns);
      case PlanNode.IndexSeek seek ->
          addKeySpaces(seek.read(), seek.access(), keySpaceIds, columns);
      case PlanNode.LookupJoin join -> {
        join.listLookups()
            .forEach(lookup -> addKeySpaces(lookup.read(), lookup.access(), keySpaceIds, columns));
        yield join.read().forUpdate();
      }
      default -> false;
    };
  }

  /** Adds the key spaces that a read touches, and returns whether it takes exclusive locks. */
  private boolean addKeySpaces(
      TableRead read,
      @Nullable IndexAccess access,
      Set<Integer> keySpaceIds,
      Map<Integer, BitSet> columnsByTable) {
    keySpaceIds.add(read.table().id());
    BitSet columns = read.listReadColumns();
    if (access != null) {
      // A hint is verified against the row.
      access.index().listReadColumns().forEach(columns::set);
    }
    columnsByTable.computeIfAbsent(read.table().id(), _ -> new BitSet()).or(columns);
    keySpaceIds.addAll(read.table().layout().listKeySpaces(columns, SliceRange.ALL));
    if (access != null) {
      keySpaceIds.addAll(read.table().listKeySpaces(access.index()));
    }
    if (access != null
        && access.index().requiredEqualityColumns() > 0
        && (access.path() != null || !access.keys().getFirst().isEmpty())) {
      // A seek finds the suffix of its parent through the primary keys of its ancestors.
      for (TableDescriptor ancestor = catalog.findParent(read.table());
          ancestor != null && !ancestor.isKeyedByPrimaryKey();
          ancestor = catalog.findParent(ancestor)) {
        keySpaceIds.addAll(ancestor.listKeySpaces(ancestor.getClusteredIndex()));
        keySpaceIds.addAll(
            ancestor.listKeySpaces(ancestor.findUniqueIndex(ancestor.primaryKey()).orElseThrow()));
      }
    }
    return read.forUpdate();
  }
}
