package dev.muro.planner.physical;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.common.CancellationScope;
import dev.muro.planner.logical.Relation;
import dev.muro.planner.logical.Variables;
import dev.muro.table.read.KeyPath;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import dev.muro.types.expr.NullFolding;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the seeks of one table that a list of conjuncts allows. */
final class SeekFinder {
  /** The rows that a scan is priced for in a short plan, which is cached while tables grow. */
  private static final double MIN_SHORT_SCAN_ROWS = 100_000;

  /** Each seek of a union tests the conditions of the earlier ones, which is quadratic. */
  private static final int MAX_UNION_SIZE = 256;

  /** One operand of an OR, as a list of conjuncts, and the seek that finds its rows. */
  private record Branch(List<Expression> terms, Seek seek) {}

  /** What the matches that can be one seek have in common. */
  private record Shape(
      int keySpaceId,
      int keyLength,
      @Nullable ColumnCondition lowerBound,
      @Nullable ColumnCondition upperBound,
      List<ColumnCondition> unmergeableKeys) {
    static Shape of(IndexMatch match) {
      boolean isMergeable =
          match.keys().stream().noneMatch(key -> key.isArray() || key.isNullTest());
      return new Shape(
          match.index().keySpaceId(),
          match.keys().size(),
          match.lowerBound(),
          match.upperBound(),
          isMergeable ? List.of() : match.keys());
    }
  }

  private final Search search;
  private final Relation.Table table;
  private final BitSet outerVariables;
  private final Map<Integer, Optional<KeyPath>> pathsByKeySpace = new HashMap<>();

  /** Creates a finder that prefers values from {@code outerVariables}. */
  SeekFinder(Search search, Relation.Table table, BitSet outerVariables) {
    this.search = search;
    this.table = table;
    this.outerVariables = outerVariables;
  }

  /** Returns a seek for each index that has all rows that satisfy {@code conjuncts}. */
  List<Seek> listSeeks(List<Expression> conjuncts) {
    List<Expression> predicates =
        conjuncts.stream().filter(this::readsOnlyTable).map(table::toTableColumns).toList();
    return table.descriptor().indexes().stream()
        .filter(
            index ->
                index.hasAllRowsOf(predicates)
                    || search.folder.selectsOnlyRowsOf(index, predicates))
        .map(index -> matchIndex(index, conjuncts))
        .filter(match -> !match.index().isInverted() || !match.keys().isEmpty())
        .map(match -> new Seek(match, match.removeEnforced(conjuncts), estimateRows(match)))
        .toList();
  }

  /**
   * Returns whether another of {@code seeks} reads a part of the rows of {@code seek}. Keys are
   * skewed: filtering all rows of a key is cheap on average, but not for the busiest. A plan that
   * is not short is chosen for its keys' values instead.
   */
  boolean isDominated(Seek seek, List<Seek> seeks) {
    return search.mode == Search.Mode.SHORT
        && !seek.match().keys().isEmpty()
        && !seek.match().isPoint()
        && seek.match().index().predicate() == null
        && seeks.stream().anyMatch(other -> other.match().isNarrowerThan(seek.match()));
  }

  /**
   * Returns, for each OR among {@code conjuncts} whose operands all restrict an index, seeks that
   * together find each row once.
   */
  List<List<Seek>> listUnions(List<Expression> conjuncts) {
    List<List<Seek>> unions = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      List<Expression> others = isUnion(conjunct) ? remove(conjuncts, conjunct) : null;
      List<Branch> branches = others == null ? null : splitBranches(conjunct, others);
      if (others != null && branches != null) {
        Map<Shape, List<Branch>> groups = new LinkedHashMap<>();
        for (Branch branch : branches) {
          groups
              .computeIfAbsent(Shape.of(branch.seek().match()), _ -> new ArrayList<>())
              .add(branch);
        }
        if (groups.size() <= MAX_UNION_SIZE) {
          unions.add(createDisjointSeeks(groups.values(), others));
        }
      }
    }
    return unions;
  }

  boolean readsOnlyTable(Expression conjunct) {
    return Variables.readsOnly(conjunct, table.getVariables());
  }

  /** Returns whether {@code conjunct} is an OR that is neither a list of keys nor a bound. */
  private boolean isUnion(Expression conjunct) {
    return conjunct instanceof Expression.Or
        && !Expressions.isVolatile(conjunct)
        && ColumnCondition.match(conjunct, table, outerVariables) == null
        && RowBounds.matchBound(conjunct, table, outerVariables) == null;
  }

  /** Returns null if an operand of {@code disjunction} restricts no index. */
  private @Nullable List<Branch> splitBranches(Expression disjunction, List<Expression> others) {
    List<Branch> branches = new ArrayList<>();
    for (Expression operand : Expressions.getChildren(disjunction)) {
      CancellationScope.checkCancellation();
      if (NullFolding.mayEvaluateTo(operand, true)) {
        List<Branch> found = matchOperand(Expressions.splitConjuncts(operand), others);
        if (found == null) {
          return null;
        }
        branches.addAll(found);
      }
    }
    return branches.isEmpty() ? null : branches;
  }

  /** Returns the branches with the fewest rows: one, or those of an OR among {@code terms}. */
  private @Nullable List<Branch> matchOperand(List<Expression> terms, List<Expression> others) {
    List<List<Branch>> choices = new ArrayList<>();
    for (Seek seek : listSeeks(concatenate(terms, others))) {
      if (seek.match().index().predicate() != null
          || !others.containsAll(seek.match().getConjuncts())) {
        choices.add(List.of(new Branch(terms, seek)));
      }
    }
    for (Expression term : terms) {
      List<Expression> siblings = remove(terms, term);
      List<Branch> nested =
          isUnion(term) ? splitBranches(term, concatenate(siblings, others)) : null;
      if (nested != null) {
        choices.add(
            nested.stream()
                .map(branch -> new Branch(concatenate(siblings, branch.terms()), branch.seek()))
                .toList());
      }
    }
    // Estimates are at least one row, and a whole key is certain to have no more.
    return choices.stream()
        .min(
            Comparator.<List<Branch>>comparingDouble(SeekFinder::sumRows)
                .thenComparing(choice -> !choice.getFirst().seek().match().isPoint()))
        .orElse(null);
  }

  private static List<Seek> createDisjointSeeks(
      Collection<List<Branch>> groups, List<Expression> others) {
    List<Seek> seeks = new ArrayList<>();
    List<Expression> earlierOperands = new ArrayList<>();
    for (List<Branch> group : groups) {
      List<IndexMatch> matches = group.stream().map(branch -> branch.seek().match()).toList();
      List<Expression> operands =
          group.stream().map(branch -> Expressions.combineConjuncts(branch.terms())).toList();
      List<Expression> residual = new ArrayList<>();
      if (!earlierOperands.isEmpty()) {
        residual.add(
            new Expression.Not(
                new Expression.Coalesce(
                    List.of(combineOperands(earlierOperands), Constant.FALSE), SqlType.BOOLEAN)));
      }
      if (group.size() == 1) {
        residual.addAll(matches.getFirst().removeEnforced(group.getFirst().terms()));
      } else if (!group.stream().allMatch(SeekFinder::isEnforced)) {
        residual.add(combineOperands(operands));
      }
      others.stream()
          .filter(other -> !matches.stream().allMatch(each -> each.getConjuncts().contains(other)))
          .forEach(residual::add);
      IndexMatch first = matches.getFirst();
      boolean hasOneMatch = matches.stream().allMatch(match -> match.keys().equals(first.keys()));
      seeks.add(
          new Seek(
              hasOneMatch ? first : IndexMatch.mergeKeys(matches),
              residual,
              hasOneMatch ? group.getFirst().seek().rowCount() : sumRows(group)));
      earlierOperands.addAll(operands);
    }
    return seeks;
  }

  private static boolean isEnforced(Branch branch) {
    return branch.seek().match().getConjuncts().containsAll(branch.terms());
  }

  private static Expression combineOperands(List<Expression> operands) {
    return operands.size() == 1 ? operands.getFirst() : new Expression.Or(List.copyOf(operands));
  }

  private static double sumRows(List<Branch> branches) {
    return branches.stream().mapToDouble(branch -> branch.seek().rowCount()).sum();
  }

  private IndexMatch matchIndex(IndexDescriptor index, List<Expression> conjuncts) {
    List<ColumnCondition> conditions = new ArrayList<>();
    List<ColumnCondition> nullTests = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      ColumnCondition condition = ColumnCondition.match(conjunct, table, index, outerVariables);
      if (condition != null) {
        conditions.add(condition.readsOuterRow() ? 0 : conditions.size(), condition);
      }
      ColumnCondition rowBound = RowBounds.matchBound(conjunct, table, outerVariables);
      if (rowBound != null) {
        conditions.addFirst(rowBound);
      }
      ColumnCondition nullTest = ColumnCondition.matchNullTest(conjunct, table);
      if (nullTest != null && search.hasExtendedSeeks && !index.isInverted()) {
        nullTests.add(nullTest);
      }
    }
    conditions.addAll(nullTests);
    IndexMatch match = IndexMatch.of(index, conditions);
    if (!match.lacksParentKey()) {
      return match;
    }
    return pathsByKeySpace
        .computeIfAbsent(
            index.keySpaceId(),
            _ -> Optional.ofNullable(KeyPath.find(search.catalog, table.descriptor(), index)))
        .map(match::withPath)
        .filter(readable -> search.hasExtendedSeeks || readable.findNeededPath(true) == null)
        .orElseGet(() -> IndexMatch.ofWholeIndex(index));
  }

  private double estimateRows(IndexMatch match) {
    List<Expression> narrowing = new ArrayList<>(match.listNarrowingConjuncts());
    Expression predicate = match.index().predicate();
    if (predicate != null) {
      narrowing.add(table.toVariables(predicate));
    }
    return search.estimator.estimateMatches(table, narrowing, outerVariables).expected();
  }

  /** Returns the factor by which a plan must allow the rows of {@code match} to grow. */
  double getGrowthFactor(IndexMatch match) {
    return search.mode == Search.Mode.SHORT && match.keys().isEmpty()
        ? Math.max(1, MIN_SHORT_SCAN_ROWS / search.estimator.getRowCount(table.descriptor()))
        : 1;
  }

  private static List<Expression> remove(List<Expression> conjuncts, Expression removed) {
    return conjuncts.stream().filter(conjunct -> !conjunct.equals(removed)).toList();
  }

  private static List<Expression> concatenate(List<Expression> first, List<Expression> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
