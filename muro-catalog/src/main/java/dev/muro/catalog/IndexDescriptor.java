package dev.muro.catalog;

import dev.muro.common.AddedField;
import dev.muro.common.Span;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionPrinter;
import dev.muro.types.expr.Expressions;
import dev.muro.types.expr.Implications;
import dev.muro.types.function.Volatility;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stored index. Its entries are ordered by {@code columns} for each value of the required ones.
 *
 * @param keySpaceId the first four bytes of its keys
 * @param columns the declared columns, followed by the primary key's others unless it is unique. A
 *     negative number stands for one of {@code expressions}
 * @param descending the direction of each of {@code columns}
 * @param requiredEqualityColumns how many leading columns a seek must give values for. They are the
 *     foreign key to the parent table, and the key holds the parent's suffix in their stead
 * @param constraint whether CREATE TABLE made it, so that DROP INDEX can't remove it
 * @param expressions the keys that are computed from the table's row
 * @param predicate selects the rows of a partial index
 * @param undeclaredColumnCount how many of the last {@code columns} only come from the primary key
 * @param isValid false if the entries hold results of an earlier release's functions, which may
 *     differ from this one's, or if a forced recovery may have lost updates. They are then neither
 *     read nor written, until the index is rebuilt
 */
public record IndexDescriptor(
    int keySpaceId,
    String name,
    Kind kind,
    List<Integer> columns,
    List<Boolean> descending,
    int requiredEqualityColumns,
    boolean unique,
    boolean constraint,
    @AddedField List<Expression> expressions,
    @AddedField @Nullable Expression predicate,
    @AddedField int undeclaredColumnCount,
    @AddedField boolean isValid,
    @AddedField @Nullable IndexOptions options) {
  /**
   * The entry of {@code columns} for the first expression; further ones descend. Elsewhere, -1
   * means no column.
   */
  static final int FIRST_EXPRESSION_COLUMN = -2;

  /** Copies the lists that every statement reads, since a decoded list has more indirections. */
  public IndexDescriptor {
    columns = List.copyOf(columns);
    descending = List.copyOf(descending);
  }

  /** Where an index is stored. */
  public enum Kind {
    /** Holds the rows. */
    CLUSTERED,
    /** Lies with the parent row, in the table's family. Its values are row suffixes. */
    LOCAL,
    /** A family of its own. Its values are row suffixes. */
    GLOBAL
  }

  /**
   * Returns whether the entries of this secondary index give the exact values of {@code needed}.
   */
  public boolean coversColumns(TableDescriptor table, BitSet needed) {
    for (int column = needed.nextSetBit(0); column >= 0; column = needed.nextSetBit(column + 1)) {
      if (!listStoredColumns().contains(column) && !isDecodableFromKey(table, column)) {
        return false;
      }
    }
    return kind != Kind.CLUSTERED;
  }

  private boolean isDecodableFromKey(TableDescriptor table, int column) {
    return columns.indexOf(column) >= requiredEqualityColumns
        && table.columns().get(column).type().kind().hasOneFormPerValue()
        && !table.columns().get(column).type().kind().hasEnumType();
  }

  /** Returns the columns that the value of each entry has beside its row's suffix. */
  public List<Integer> listStoredColumns() {
    return options == null ? List.of() : options.storedColumns();
  }

  /**
   * Returns this new index with the stored columns that let it cover its keys and INCLUDE, if it
   * stores any. The value of a unique entry stays a suffix, which hints and key checks rely on.
   */
  IndexDescriptor completeStoredColumns(TableDescriptor table) {
    if (options == null || options.storedColumns().isEmpty()) {
      return this;
    }
    List<Integer> keyColumns =
        columns.stream()
            .filter(column -> column >= 0 && !isDecodableFromKey(table, column))
            .toList();
    return withOptions(
        options.withStoredColumns(
            unique
                ? List.of()
                : TableFactory.concatDistinct(options.includedColumns(), keyColumns)));
  }

  /** Returns the value of each key column, as an expression over a row of {@code table}. */
  public List<Expression> listKeys(TableDescriptor table) {
    return columns.stream()
        .<Expression>map(
            column ->
                column < 0
                    ? expressions.get(FIRST_EXPRESSION_COLUMN - column)
                    : new Expression.ColumnReference(column, table.columns().get(column).type()))
        .toList();
  }

  /** Returns a column for each key. That of an expression has its text as the name. */
  public List<ColumnDescriptor> describeKeys(TableDescriptor table) {
    return listKeys(table).stream()
        .map(
            key ->
                key instanceof Expression.ColumnReference column
                    ? table.columns().get(column.index())
                    : new ColumnDescriptor(
                        ExpressionPrinter.print(key, index -> table.columns().get(index).name()),
                        key.type(),
                        false,
                        null,
                        false))
        .toList();
  }

  public List<Spelling> listSpellings() {
    return options == null ? List.of() : options.spellings();
  }

  public boolean isInverted() {
    return options != null && options.isInverted();
  }

  /** Returns the columns whose drop also drops the index. */
  List<Integer> listUsedColumns() {
    return options == null
        ? listReadColumns()
        : TableFactory.concatDistinct(listReadColumns(), options.includedColumns());
  }

  /** Returns whether it has neither an expression nor a predicate. */
  public boolean isPlain() {
    return expressions.isEmpty() && predicate == null;
  }

  /** Returns the table's columns that decide a row's entry. */
  public List<Integer> listReadColumns() {
    if (isPlain() && listStoredColumns().isEmpty()) {
      return columns;
    }
    BitSet read = new BitSet();
    listStoredColumns().forEach(read::set);
    columns.stream().filter(column -> column >= 0).forEach(read::set);
    Stream.concat(expressions.stream(), Stream.ofNullable(predicate))
        .forEach(expression -> read.or(Expressions.getReferencedColumns(expression)));
    return read.stream().boxed().toList();
  }

  /** Returns whether every row that satisfies {@code conjuncts} provably has an entry. */
  public boolean hasAllRowsOf(List<Expression> conjuncts) {
    // The previous release accepted the text of a row with a time, and computed it in UTC.
    return isValid
        && !hasOutdatedMatches()
        && !containsNode(
            node ->
                node instanceof Expression.Cast cast
                    && cast.operand().type().rowType() != null
                    && Expressions.getVolatility(cast) != Volatility.IMMUTABLE)
        && (predicate == null || Implications.isImplied(predicate, conjuncts));
  }

  /**
   * Returns whether protocol version 8 may have computed entries with a function for which it has
   * other results. Since its nodes read the index, it is still written, but no query uses it.
   */
  public boolean hasOutdatedMatches() {
    return !isPlain()
        && (options == null || !options.hasCurrentMatches())
        && containsNode(InvalidIndexes::mayDifferFromVersion8);
  }

  /** Returns this index without {@link #hasOutdatedMatches}, for a rebuild. */
  IndexDescriptor withCurrentMatches() {
    if (!hasOutdatedMatches()) {
      return this;
    }
    IndexOptions declared =
        options != null
            ? options
            : new IndexOptions(
                "btree",
                descending.subList(0, columns.size() - undeclaredColumnCount).stream()
                    .map(isDescending -> isDescending ? " DESC" : "")
                    .toList(),
                List.of(),
                List.of(),
                false,
                List.of());
    return withOptions(declared.withCurrentMatches(true));
  }

  private IndexDescriptor withOptions(IndexOptions newOptions) {
    return new IndexDescriptor(
        keySpaceId,
        name,
        kind,
        columns,
        descending,
        requiredEqualityColumns,
        unique,
        constraint,
        expressions,
        predicate,
        undeclaredColumnCount,
        isValid,
        newOptions);
  }

  /** Returns all keys of this index. */
  public Span getSpan() {
    return StorageKeys.createSpan(keySpaceId);
  }

  IndexDescriptor withKeySpace(int newKeySpaceId) {
    return withEntries(newKeySpaceId, /* areValid= */ true);
  }

  IndexDescriptor withValidity(boolean newValidity) {
    return withEntries(keySpaceId, newValidity);
  }

  private IndexDescriptor withEntries(int newKeySpaceId, boolean areValid) {
    return new IndexDescriptor(
        newKeySpaceId,
        name,
        kind,
        columns,
        descending,
        requiredEqualityColumns,
        unique,
        constraint,
        expressions,
        predicate,
        undeclaredColumnCount,
        areValid,
        options);
  }

  IndexDescriptor mapExpressions(UnaryOperator<Expression> mapper) {
    return withDefinition(name, mapper);
  }

  IndexDescriptor withDefinition(String newName, UnaryOperator<Expression> mapper) {
    List<Expression> newExpressions = expressions.stream().map(mapper).toList();
    Expression newPredicate = predicate == null ? null : mapper.apply(predicate);
    List<Spelling> spellings =
        listSpellings().stream()
            .map(spelling -> spelling.mapExpressions(mapper))
            .filter(Spelling::containsOperands)
            .filter(
                spelling ->
                    Stream.concat(newExpressions.stream(), Stream.ofNullable(newPredicate))
                        .anyMatch(
                            expression ->
                                Expressions.containsNode(expression, spelling.value()::equals)))
            .toList();
    return new IndexDescriptor(
        keySpaceId,
        newName,
        kind,
        columns,
        descending,
        requiredEqualityColumns,
        unique,
        constraint,
        newExpressions,
        newPredicate,
        undeclaredColumnCount,
        isValid,
        options == null ? null : options.withSpellings(spellings));
  }

  /** Returns whether every release computes the same entries for this index. */
  boolean isReleaseIndependent() {
    return !containsNode(IndexDescriptor::mayDifferFromEarlierRelease);
  }

  /** Returns whether a node of {@code expressions} or {@code predicate} meets {@code condition}. */
  public boolean containsNode(Predicate<Expression> condition) {
    return Stream.concat(expressions.stream(), Stream.ofNullable(predicate))
        .anyMatch(expression -> Expressions.containsNode(expression, condition));
  }

  private static boolean mayDifferFromEarlierRelease(Expression node) {
    return switch (node) {
      case Expression.Call call ->
          !call.getName().equals("lower") && !call.getName().equals("upper");
      case Expression.Cast cast ->
          !cast.type().kind().hasSameRepresentation(cast.operand().type().kind());
      default -> false;
    };
  }
}
