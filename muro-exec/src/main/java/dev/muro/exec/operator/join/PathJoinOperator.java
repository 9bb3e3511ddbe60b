package dev.muro.exec.operator.join;

import dev.muro.common.Bytes;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryReservation;
import dev.muro.exec.plan.PlanNode;
import dev.muro.types.expr.Expression;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Merges two inputs in storage key order. The build rows that match one probe row are a group. Only
 * a group that reaches the end of a batch is copied, so memory does not depend on the table sizes.
 *
 * <p>The entries of {@code pairs} refer to the current batches, so a step that replaces a batch
 * first returns to have them flushed.
 */
public final class PathJoinOperator implements ColumnOperator {
  private final TaskContext context;
  private final PathInput probe;
  private final PathInput build;
  private final boolean preservesBuildSide;
  private final boolean outputsUnmatchedProbeRows;
  private final JoinPairs pairs;
  private final MemoryReservation memory;

  /** Holds the group instead of the build batch while {@code isGroupCopied}. */
  private final ColumnBatch groupCopy;

  private final int buildKeyColumn;
  private boolean isGroupCopied;
  private boolean hasGroup;

  /** The group's rows, which may include some with a NULL key, and the next candidate. */
  private int groupStart;

  private int groupEnd;
  private int candidate;

  /** The parent's key, which is the shorter one and identifies the group. */
  private byte[] groupKey = new byte[64];

  private int groupKeyLength;

  /** Known from the first match on. */
  private boolean isProbeChild;

  /** Until the first match, the input of which the join asks only whether it has one, if any. */
  private @Nullable PathInput existenceInput;

  public PathJoinOperator(
      TaskContext context, PlanNode.PathJoin node, Operator probe, Operator build) {
    this.context = context;
    this.probe = new PathInput(probe, node.probeKeyColumn());
    this.build = new PathInput(build, node.buildKeyColumn());
    buildKeyColumn = node.buildKeyColumn();
    preservesBuildSide = node.specification().kind().preservesBuildSide();
    outputsUnmatchedProbeRows = node.specification().kind().outputsProbeRow(false);
    if (node.specification().residual().equals(Expression.Constant.TRUE)) {
      existenceInput =
          switch (node.specification().kind()) {
            case BUILD_SEMI, BUILD_ANTI -> this.probe;
            case PROBE_SEMI, PROBE_ANTI -> this.build;
            default -> null;
          };
    }
    pairs = new JoinPairs(node.specification(), context.evaluation());
    memory = new MemoryReservation(context.memory());
    groupCopy = new ColumnBatch(node.specification().buildWidth());
  }

  @Override
  public @Nullable ColumnBatch nextColumns() {
    pairs.checkFailure();
    while (true) {
      boolean canAdvance = true;
      while (canAdvance && !pairs.isFull()) {
        canAdvance = advanceMerge();
      }
      if (pairs.isEmpty()) {
        memory.resize(0);
        return null;
      }
      context.checkpoint();
      ColumnBatch output = pairs.flushEntries(probe.batch, isGroupCopied ? groupCopy : build.batch);
      if (output != null) {
        return output;
      }
    }
  }

  /** Takes one step. Returns false at the end, or if the entries must be flushed first. */
  private boolean advanceMerge() {
    if (probe.needsBatch()) {
      if (!pairs.isEmpty()) {
        return false;
      }
      probe.readBatch();
    }
    if (!probe.isFinished && probe.hasNullKey(probe.row)) {
      pairs.finishProbeRow(probe.row++);
      return true;
    }
    if (!hasGroup) {
      return findGroup();
    }
    if (!probe.isFinished && probe.compareKey(probe.row, groupKey, groupKeyLength) == 0) {
      joinGroup();
      return true;
    }
    return finishGroup();
  }

  private boolean findGroup() {
    if (probe.isFinished && (!preservesBuildSide || build.isFinished)) {
      return false;
    }
    if (build.needsBatch()) {
      if (!pairs.isEmpty()) {
        return false;
      }
      build.readBatch();
      pairs.resetBuildRows(build.batch.getRowCount());
      return true;
    }
    int order = build.isFinished ? 1 : -1;
    for (; build.row < build.batch.getRowCount() && !pairs.isFull(); build.row++) {
      if (!probe.isFinished && !build.hasNullKey(build.row)) {
        order = build.compareKey(build.row, probe.keyBytes, probe.keySlices[probe.row]);
        if (order >= 0) {
          break;
        }
      }
      pairs.finishBuildRow(build.row);
    }
    if (order > 0 && isProbeChild && !outputsUnmatchedProbeRows) {
      probe.skipToChildrenOf(build);
    } else if (order > 0) {
      pairs.finishProbeRow(probe.row++);
    }
    return order != 0 || openGroup();
  }

  private boolean openGroup() {
    long probeKey = probe.keySlices[probe.row];
    groupKeyLength =
        Math.min(
            Vector.getSliceLength(probeKey), Vector.getSliceLength(build.keySlices[build.row]));
    isProbeChild = Vector.getSliceLength(probeKey) > groupKeyLength;
    if (groupKey.length < groupKeyLength) {
      groupKey = new byte[groupKeyLength];
    }
    System.arraycopy(probe.keyBytes, Vector.getSliceOffset(probeKey), groupKey, 0, groupKeyLength);
    if (existenceInput != null) {
      // The key of a parent is as long as the group's, so its input then omits nothing.
      existenceInput.allowOneChildPerParent(Bytes.wrap(Arrays.copyOf(groupKey, groupKeyLength)));
      existenceInput = null;
    }
    groupStart = build.row;
    groupEnd = findGroupEnd(build.row + 1);
    if (groupEnd < build.batch.getRowCount()) {
      build.row = groupEnd;
    } else if (pairs.isEmpty()) {
      copyGroup();
    } else {
      return false;
    }
    hasGroup = true;
    candidate = groupStart;
    joinGroup();
    return true;
  }

  private int findGroupEnd(int start) {
    int end = start;
    while (end < build.batch.getRowCount()
        && (build.hasNullKey(end) || build.compareKey(end, groupKey, groupKeyLength) == 0)) {
      end++;
    }
    return end;
  }

  private void copyGroup() {
    groupCopy.clear();
    while (true) {
      for (int end = findGroupEnd(build.row); build.row < end; build.row++) {
        groupCopy.appendFrom(build.batch, build.row);
      }
      memory.resize(groupCopy.estimateHeapBytes());
      if (!build.needsBatch()) {
        break;
      }
      build.readBatch();
    }
    isGroupCopied = true;
    groupStart = 0;
    groupEnd = groupCopy.getRowCount();
    pairs.resetBuildRows(groupEnd);
  }

  /** Adds the candidates of the probe row, and of the following rows of the same parent. */
  private void joinGroup() {
    int probeEnd = probe.findRunEnd(groupKey, groupKeyLength, 0);
    if (groupEnd - groupStart == 1 && pairs.tryAddOnlyCandidate(probe.row, probeEnd, groupStart)) {
      probe.row = probeEnd;
      return;
    }
    Vector keys = (isGroupCopied ? groupCopy : build.batch).getColumn(buildKeyColumn);
    do {
      while (candidate < groupEnd) {
        if (pairs.isFull()) {
          return;
        }
        candidate =
            keys.isNull(candidate) || pairs.addPair(probe.row, candidate)
                ? candidate + 1
                : groupEnd;
      }
      pairs.finishProbeRow(probe.row++);
      candidate = groupStart;
    } while (probe.row < probeEnd);
  }

  private boolean finishGroup() {
    while (preservesBuildSide && groupStart < groupEnd) {
      if (pairs.isFull()) {
        return false;
      }
      pairs.finishBuildRow(groupStart++);
    }
    if (isGroupCopied) {
      if (!pairs.isEmpty()) {
        return false;
      }
      isGroupCopied = false;
      pairs.resetBuildRows(build.batch.getRowCount());
    }
    hasGroup = false;
    return true;
  }
}
