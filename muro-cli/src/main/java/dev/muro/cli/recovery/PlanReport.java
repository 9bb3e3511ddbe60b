package dev.muro.cli.recovery;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.DataRemoval;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Member;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.replica.recovery.RecoveryPlan;
import dev.muro.schema.store.RecoveredSchema;
import dev.muro.types.Identifiers;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import java.util.stream.Stream;

/** Describes a recovery plan for the operator. */
public final class PlanReport {
  static final String LOST_BATCHES =
      "the records of batches of any age may be lost or wrong, since a restore ended in the loss window; a call can run a complete batch again";

  private PlanReport() {}

  public static void printPlan(RecoveryPlan plan, PrintWriter out) {
    Membership membership = plan.membership();
    out.println("members: " + formatNames(membership.listCurrentMembers().stream()));
    out.println(
        "removed: "
            + formatNames(
                membership.members().stream()
                    .filter(member -> member.state() == MemberState.REMOVED)));
    out.printf(
        "%d of %d groups keep every acknowledged commit%n",
        plan.groups().size() - plan.losses().size(), plan.groups().size());
    for (RecoveryPlan.Group group : plan.groups()) {
      plan.losses().stream()
          .filter(loss -> loss.spans().equals(group.getSpans()))
          .forEach(
              loss ->
                  out.printf(
                      "group %d%s %s, on %s: %s%n",
                      group.replica().getGroupId().value(),
                      group.equals(plan.getSystemGroup()) ? " (catalog and settings)" : "",
                      group.source() instanceof RecoveryPlan.LocalCopy
                          ? "continues from the copy on "
                              + membership.getMember(group.sourceNode()).name()
                          : "has no copy and starts empty",
                      formatNames(
                          group.replica().descriptor().voters().stream()
                              .map(membership::getMember)),
                      formatWindow(loss.closedTimestamp())));
    }
    RecoveredSchema schema = RecoveredSchema.decodeFrom(plan);
    if (schema.lacksRestoredBatches()) {
      out.println(LOST_BATCHES);
    } else if (plan.losses().stream()
        .anyMatch(loss -> loss.spans().equals(plan.getSystemGroup().getSpans()))) {
      out.println(
          "a batch that began in the loss window of the catalog and settings is forgotten, so a call with its name runs it again");
    }
    printRelations(schema, out);
  }

  private static void printRelations(RecoveredSchema schema, PrintWriter out) {
    Catalog catalog = schema.decodeCatalog();
    for (RecoveredSchema.RelationLoss loss : schema.losses()) {
      out.printf(
          "%s %s: %s, in %d of its %d groups%n",
          getRelationKind(catalog, loss.name()),
          Identifiers.quoteIfNeeded(loss.name()),
          formatWindow(loss.closedTimestamp()),
          loss.damagedGroupCount(),
          loss.groupCount());
    }
    for (RecoveredSchema.Sharer sharer : schema.sharers()) {
      out.printf(
          "%s %s: its intact groups shared commits with those groups, and keep their part of them; %d undecided ones may abort%n",
          getRelationKind(catalog, sharer.tableName()),
          Identifiers.quoteIfNeeded(sharer.tableName()),
          sharer.undecidedCount());
    }
    Set<String> affectedNames = schema.listAffectedNames();
    for (TableDescriptor table : catalog.tables().values()) {
      String name = Identifiers.quoteIfNeeded(table.name());
      if (Schemas.isTemporary(catalog, table.name())) {
        continue;
      }
      if (RowRewrite.isTableLost(catalog, table)) {
        out.printf(
            "table %s: a copy lacks its last rewrite, so rows of any age may be lost; it fails with XX001%n",
            name);
      } else if (!affectedNames.contains(table.name())) {
        out.printf(
            schema.earlierNames().contains(table.name())
                ? "table %s: an earlier recovery may have lost commits, and this one loses no more%n"
                : "table %s: no commit is lost%n",
            name);
      }
    }
    schema.listRemovalsInLossWindow().forEach(removal -> out.println(describeRemoval(removal)));
  }

  static String describeRemoval(DataRemoval removal) {
    return removal.description()
        + " was dropped or truncated in the loss window, and stays so; if its data was copied to a table with a loss, values of any age are missing there";
  }

  private static String getRelationKind(Catalog catalog, String name) {
    return catalog.findTable(name).isPresent() ? "table" : "sequence";
  }

  private static String formatWindow(long closedTimestamp) {
    return closedTimestamp == 0
        ? "all commits may be lost"
        : "commits after "
            + Instant.EPOCH.plusNanos(closedTimestamp).truncatedTo(ChronoUnit.MILLIS)
            + " may be lost";
  }

  private static String formatNames(Stream<Member> members) {
    return members.map(Member::name).reduce((left, right) -> left + ", " + right).orElse("none");
  }
}
