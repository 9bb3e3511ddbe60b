package dev.muro.exec.plan;

import dev.muro.catalog.TableDescriptor;
import dev.muro.common.SiteId;
import java.util.List;

/** The nodes that run a stage. They are resolved at each execution, so a plan outlives a layout. */
public sealed interface StagePlacement {
  /** One task on the node that received the query. */
  record AtGateway() implements StagePlacement {}

  /**
   * One copy of each suffix range of a table.
   *
   * @param table the largest table that the stage scans
   * @param keySpaceId the largest part of it that is scanned, whose copies run the stage
   * @param cutDepth ranges are cut only between different values of this many leading suffix values
   * @param scannedRowCount estimated rows that the stage reads
   * @param outputBytes estimated bytes that the stage sends
   * @param partKeySpaceIds the parts of {@code table} that the stage may scan; empty until it is
   *     scheduled
   */
  record AtData(
      TableDescriptor table,
      int keySpaceId,
      int cutDepth,
      long scannedRowCount,
      long outputBytes,
      CopyPreference copies,
      List<Integer> partKeySpaceIds)
      implements StagePlacement {}

  /** The nodes of the stages that repartition their rows to this one. */
  record AtInputs() implements StagePlacement {}

  /** The nodes of {@code site}, for a stage whose inputs are repartitioned. */
  record AtSite(SiteId site) implements StagePlacement {}
}
