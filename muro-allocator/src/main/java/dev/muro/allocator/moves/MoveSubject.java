package dev.muro.allocator.moves;

import static java.util.Objects.requireNonNull;

import dev.muro.allocator.StoredRelation;
import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.Decision;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.common.AddedField;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/**
 * The data that a move concerns, in the terms of SQL. It is stored with the move, since later
 * splits, merges and rewrites change the group's keys.
 *
 * @param relationNames the tables, followed by the indexes and sequences, separated by commas
 * @param rowRanges the conditions on their rows, as {@code name: condition} separated by semicolons
 * @param spans the moved keys; empty for a rewrite, and before protocol version 9
 */
public record MoveSubject(String relationNames, String rowRanges, @AddedField List<Span> spans) {
  /** Bounds each text, since the allocator retains thousands of moves. */
  private static final int MAX_LENGTH = 320;

  /** Describes the keys that {@code decision} moves in {@code layout}. */
  static MoveSubject describeDecision(Decision decision, Layout layout, Catalog catalog) {
    if (decision.groupId().equals(GroupDescriptor.SYSTEM_GROUP)) {
      return new MoveSubject("pg_catalog", "", List.of());
    }
    return switch (decision.action()) {
      case Action.Rewrite(LayoutChange change) ->
          new MoveSubject(change.tableName(), "", List.of());
      case Action.Split(List<List<Span>> parts) ->
          describeSpans(parts.stream().flatMap(List::stream).toList(), catalog);
      case Action.Merge(GroupId sourceId) -> describeSpans(listSpans(layout, sourceId), catalog);
      case Action.Reassign _ -> describeSpans(listSpans(layout, decision.groupId()), catalog);
    };
  }

  private static List<Span> listSpans(Layout layout, GroupId groupId) {
    GroupRoute route = layout.findGroup(groupId);
    return route == null ? List.of() : route.descriptor().spans();
  }

  private static MoveSubject describeSpans(List<Span> spans, Catalog catalog) {
    List<StoredRelation> relations = new ArrayList<>(StoredRelation.listRelations(catalog));
    relations.sort(Comparator.comparing(relation -> catalog.findTable(relation.name()).isEmpty()));
    Set<String> names = new LinkedHashSet<>();
    StringJoiner ranges = new StringJoiner("; ");
    for (StoredRelation relation : relations) {
      Span keySpace = relation.getSpan();
      for (Span span : spans) {
        if (span.overlaps(keySpace)) {
          names.add(relation.name());
          if (ranges.length() > MAX_LENGTH) {
            break;
          }
          String condition = relation.formatPredicate(requireNonNull(span.intersect(keySpace)));
          ranges.add(relation.name() + ": " + (condition.equals("true") ? "all rows" : condition));
        }
      }
    }
    return new MoveSubject(
        truncateText(String.join(",", names)), truncateText(ranges.toString()), spans);
  }

  private static String truncateText(String text) {
    return text.length() <= MAX_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(MAX_LENGTH, -1)) + "...";
  }
}
