package dev.muro.planner.logical;

import java.util.BitSet;

/** The rows of a {@link LogicalPlan.Shared} node, and what the planner learns about them. */
public final class SharedResult {
  private final Projection definition;
  private final int parameterIndex;
  private final BitSet readColumns = new BitSet();
  private double expectedRowCount;

  SharedResult(Projection definition, int parameterIndex) {
    this.definition = definition;
    this.parameterIndex = parameterIndex;
  }

  public int getParameterIndex() {
    return parameterIndex;
  }

  public double getExpectedRowCount() {
    return expectedRowCount;
  }

  public void setExpectedRowCount(double expectedRowCount) {
    this.expectedRowCount = expectedRowCount;
  }

  /** Records that a scan reads the output at {@code columnIndex}. */
  public void addReadColumn(int columnIndex) {
    readColumns.set(columnIndex);
  }

  /** Returns the definition with only the outputs that a scan reads. */
  public Projection getStoredProjection() {
    return new Projection(
        definition.relation(), readColumns.stream().mapToObj(definition.outputs()::get).toList());
  }

  /** Returns the index in {@link #getStoredProjection} of the output at {@code columnIndex}. */
  public int getStoredIndex(int columnIndex) {
    return readColumns.get(0, columnIndex).cardinality();
  }
}
