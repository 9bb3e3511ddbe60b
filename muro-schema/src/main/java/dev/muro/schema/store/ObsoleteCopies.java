package dev.muro.schema.store;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SchemaObject;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.replica.recovery.CopySummary;
import dev.muro.replica.recovery.NodeReport;
import dev.muro.replica.recovery.RecoveryPlan;
import dev.muro.replica.recovery.Survey;
import dev.muro.txn.state.OfflineGroupState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the copies of rows that precede the {@link SchemaObject.ClearedVersion} of a catalog. Its
 * tables would read the rows of other tables in them.
 */
final class ObsoleteCopies {
  private final long clearedVersion;

  ObsoleteCopies(Catalog catalog) {
    clearedVersion =
        catalog.listObjects(SchemaObject.ClearedVersion.class).stream()
            .mapToLong(SchemaObject.ClearedVersion::version)
            .max()
            .orElse(0);
  }

  /** Returns the keys that {@code plan} takes from such copies. */
  List<Span> listSpans(RecoveryPlan plan) {
    return SpanSets.normalize(
        plan.groups().stream()
            .filter(group -> group.source() instanceof RecoveryPlan.LocalCopy)
            .filter(group -> isObsolete(group.replica(), group.source().summary()))
            .flatMap(group -> group.getSpans().stream())
            .toList());
  }

  /**
   * Leaves those copies in {@code survey} without keys, since they still count as intact voters.
   */
  Survey removeFrom(Survey survey) {
    Map<NodeId, NodeReport> reports = new LinkedHashMap<>(survey.reports());
    reports.replaceAll(
        (_, report) ->
            new NodeReport(
                report.diskLost(),
                report.copies().stream().map(this::removeObsoleteKeys).toList(),
                report.logEnds(),
                report.details()));
    return new Survey(survey.membership(), reports, survey.knownGroups());
  }

  private NodeReport.Copy removeObsoleteKeys(NodeReport.Copy copy) {
    StoredReplica replica = copy.replica();
    return isObsolete(replica, copy.summary())
        ? new NodeReport.Copy(
            new StoredReplica(replica.descriptor().withoutSpans(), replica.metadata()),
            copy.intact(),
            copy.summary())
        : copy;
  }

  private boolean isObsolete(StoredReplica replica, CopySummary summary) {
    return !replica.descriptor().containsKey(Span.SYSTEM.start())
        && OfflineGroupState.decodeFences(summary).getHighestVersion() < clearedVersion;
  }
}
