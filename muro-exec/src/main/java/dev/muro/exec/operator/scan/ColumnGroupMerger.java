package dev.muro.exec.operator.scan;

import dev.muro.catalog.TableDescriptor;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.kernel.VectorFilter;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.join.PathInput;
import dev.muro.exec.plan.TableRead;
import dev.muro.types.EvaluationContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assembles rows from the column groups of one slice, and filters and projects them. */
final class ColumnGroupMerger implements ColumnOperator {
  private final List<PathInput> groups = new ArrayList<>();
  private final List<List<Integer>> columnsByGroup;
  private final List<Integer> outputColumns;
  private final VectorFilter filter;
  private final TableDescriptor table;
  private final int slice;
  private final ColumnBatch tableRows;
  private final ColumnBatch output;

  /** For each group, the position of each assembled row's entry in the group's batch. */
  private final List<IntArrayList> positionsByGroup = new ArrayList<>();

  /** For each group, the assembled rows that have no entry in it. */
  private final List<BitSet> absencesByGroup = new ArrayList<>();

  /**
   * Merges {@code inputs}, of which the first has every row and is group 0.
   *
   * @param columnsByGroup the table columns that each input has; the last is the storage key
   */
  ColumnGroupMerger(
      List<ColumnOperator> inputs,
      List<List<Integer>> columnsByGroup,
      TableRead read,
      int slice,
      EvaluationContext evaluation) {
    this.columnsByGroup = columnsByGroup;
    for (int group = 0; group < inputs.size(); group++) {
      groups.add(new PathInput(inputs.get(group), columnsByGroup.get(group).size() - 1));
      positionsByGroup.add(new IntArrayList());
      absencesByGroup.add(new BitSet());
    }
    outputColumns = read.outputColumns();
    table = read.table();
    this.slice = slice;
    filter = new VectorFilter(read.filter(), evaluation);
    tableRows = new ColumnBatch(read.table().columns().size() + 1);
    output = new ColumnBatch(outputColumns.size());
  }

  /** Returns whether a slice can hold rows that a rewrite has copied to it or from it. */
  static boolean mayHaveForeignRows(TableDescriptor table) {
    return table.layout().isSliced() && table.isBeingRewritten();
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    while (!groups.getFirst().isFinished) {
      groups.stream().filter(PathInput::needsBatch).forEach(PathInput::readBatch);
      positionsByGroup.forEach(IntArrayList::clear);
      absencesByGroup.forEach(BitSet::clear);
      // Ending with the first input batch bounds the output, however wide the rows are.
      while (alignGroups()) {
        matchRow();
      }
      gatherColumns();
      int count = selectRows();
      if (count > 0) {
        for (int column = 0; column < output.getWidth(); column++) {
          output
              .getColumn(column)
              .gather(
                  tableRows.getColumn(outputColumns.get(column)), filter.getSelectedRows(), count);
        }
        output.setRowCount(count);
        return output;
      }
    }
    return null;
  }

  private int selectRows() {
    if (!mayHaveForeignRows(table)) {
      return filter.selectRows(tableRows, null, tableRows.getRowCount());
    }
    int sliceColumn = table.layout().sliceColumn();
    @Nullable Object[] values = new Object[tableRows.getWidth()];
    int[] ownRows = new int[tableRows.getRowCount()];
    int ownCount = 0;
    for (int row = 0; row < ownRows.length; row++) {
      values[sliceColumn] = tableRows.getColumn(sliceColumn).getValue(row);
      if (table.layout().findSlice(values) == slice) {
        ownRows[ownCount++] = row;
      }
    }
    return filter.selectRows(tableRows, ownRows, ownCount);
  }

  /** Skips entries that have no row. Returns false if a group needs a batch, or at the end. */
  private boolean alignGroups() {
    PathInput leading = groups.getFirst();
    if (leading.isFinished || leading.needsBatch()) {
      return false;
    }
    for (int index = 1; index < groups.size(); index++) {
      PathInput group = groups.get(index);
      while (group.row < group.batch.getRowCount() && compareWithLeadingRow(group) < 0) {
        group.row++;
      }
      if (group.needsBatch()) {
        return false;
      }
    }
    return true;
  }

  private void matchRow() {
    // Group 0 comes last, because the others are compared with its row.
    for (int index = groups.size() - 1; index >= 0; index--) {
      PathInput group = groups.get(index);
      IntArrayList positions = positionsByGroup.get(index);
      if (index == 0 || (!group.isFinished && compareWithLeadingRow(group) == 0)) {
        positions.add(group.row++);
      } else {
        absencesByGroup.get(index).set(positions.size());
        positions.add(0);
      }
    }
  }

  /** Copies no string, so a function of a dictionary's entry is still evaluated once. */
  private void gatherColumns() {
    int count = positionsByGroup.getFirst().size();
    for (int index = 0; index < groups.size(); index++) {
      List<Integer> columns = columnsByGroup.get(index);
      BitSet absences = absencesByGroup.get(index);
      for (int column = 0; column < columns.size() - (index == 0 ? 0 : 1); column++) {
        Vector target = tableRows.getColumn(columns.get(column));
        if (absences.cardinality() == count) {
          target.fillNulls(count);
        } else {
          target.gather(
              groups.get(index).batch.getColumn(column),
              positionsByGroup.get(index).elements(),
              count);
          absences.stream().forEach(row -> target.enableNulls()[row] = true);
        }
      }
    }
    tableRows.setRowCount(count);
  }

  private int compareWithLeadingRow(PathInput group) {
    PathInput leading = groups.getFirst();
    return group.compareKey(group.row, leading.keyBytes, leading.keySlices[leading.row]);
  }
}
