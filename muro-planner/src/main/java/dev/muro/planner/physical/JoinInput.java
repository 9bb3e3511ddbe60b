package dev.muro.planner.physical;

import dev.muro.planner.logical.Relation;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One side of a join.
 *
 * @param variables all variables of the side, whether or not its candidates output them
 * @param rows its rows without an aggregation below the join; a candidate with one has fewer
 * @param relation null if the side has no relation of its own, in which the join could seek
 */
record JoinInput(
    List<Candidate> candidates, BitSet variables, Cardinality rows, @Nullable Relation relation) {
  static JoinInput of(Relation relation, List<Candidate> candidates) {
    return new JoinInput(
        candidates, relation.getVariables(), candidates.getFirst().rows(), relation);
  }

  /** Returns the side's relation if it is one table. */
  Relation.@Nullable Table table() {
    return relation instanceof Relation.Table table ? table : null;
  }

  JoinInput withCandidates(List<Candidate> others) {
    return new JoinInput(others, variables, rows, null);
  }
}
