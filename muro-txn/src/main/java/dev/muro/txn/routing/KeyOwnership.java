package dev.muro.txn.routing;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Relates key ranges to the groups that own them. */
public final class KeyOwnership {
  private KeyOwnership() {}

  /** Returns whether {@code descriptor} owns every key of {@code ranges}. */
  public static boolean ownsAll(GroupDescriptor descriptor, List<KeyRange> ranges) {
    for (KeyRange range : ranges) {
      boolean owned =
          range.end() == null
              ? descriptor.containsKey(range.start())
              : descriptor.containsSpan(range.toSpan());
      if (!owned) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if {@code layout} shows that {@code request} belongs to another group. */
  static boolean isRoutedTo(Layout layout, Request.ToGroup request) {
    GroupRoute route = layout.findGroupOrSuccessor(request.group());
    if (route == null) {
      return true;
    }
    // A merged group's successor answers only its requests without keys, such as those about
    // outcomes. The keys of a staged commit are not in its request.
    List<KeyRange> ranges = request.listRanges();
    return route.getGroupId().equals(request.group())
        ? ownsAll(route.descriptor(), ranges)
        : ranges.isEmpty() && !(request instanceof Request.Commit);
  }

  /**
   * Returns few spans that cover {@code ranges}: one for each key space in each span of their
   * owner.
   */
  public static List<Span> coverRanges(GroupDescriptor owner, List<KeyRange> ranges) {
    Map<Bytes, Span> spansByStart = new TreeMap<>();
    for (KeyRange range : ranges) {
      Span owned = requireNonNull(SpanSets.findContaining(owner.spans(), range.start()));
      spansByStart.merge(
          Bytes.max(owned.start(), PackedWrites.getKeySpace(range.start()).start()),
          range.toSpan(),
          (first, second) ->
              new Span(
                  Bytes.min(first.start(), second.start()), Bytes.max(first.end(), second.end())));
    }
    return List.copyOf(spansByStart.values());
  }

  /** Cuts {@code spans} at group boundaries and returns each group's parts. */
  public static Map<GroupId, List<Span>> partitionSpans(Layout layout, List<Span> spans) {
    Map<GroupId, List<Span>> spansByGroup = new LinkedHashMap<>();
    for (Span span : spans) {
      for (Layout.Segment segment : layout.partitionSpan(span)) {
        spansByGroup
            .computeIfAbsent(segment.route().getGroupId(), group -> new ArrayList<>())
            .add(segment.span());
      }
    }
    return spansByGroup;
  }

  /** Cuts {@code whole} at group boundaries and returns each group's part. */
  public static Map<GroupId, CommitPart> partitionCommit(Layout layout, CommitPart whole) {
    Map<GroupId, CommitPart> parts = new LinkedHashMap<>();
    if (whole.writes() instanceof PackedWrites packed) {
      partitionPackedWrites(layout, packed, parts);
    } else {
      partitionWrites(layout, whole.writes(), parts);
    }
    for (Condition condition : whole.conditions()) {
      getPart(parts, layout.locateKey(condition.key())).conditions().add(condition);
    }
    for (ObservedRead read : whole.reads()) {
      if (read.range().end() == null) {
        getPart(parts, layout.locateKey(read.range().start())).reads().add(read);
        continue;
      }
      for (Layout.Segment owned : layout.partitionSpan(read.range().toSpan())) {
        getPart(parts, owned.route())
            .reads()
            .add(
                new ObservedRead(
                    KeyRange.ofSpan(owned.span()),
                    read.stamp(),
                    read.needsOriginalHolder(),
                    read.filter()));
      }
    }
    return parts;
  }

  private static void partitionWrites(
      Layout layout, List<Write> writes, Map<GroupId, CommitPart> parts) {
    Layout.Segment segment = null;
    CommitPart current = null;
    for (Write write : writes) {
      if (segment == null || current == null || !segment.span().contains(write.key())) {
        segment = layout.locateSegment(write.key());
        current = getPart(parts, segment.route());
      }
      current.writes().add(write);
    }
  }

  private static void partitionPackedWrites(
      Layout layout, PackedWrites writes, Map<GroupId, CommitPart> parts) {
    Map<GroupId, List<PackedWrites>> runsByGroup = new LinkedHashMap<>();
    for (int index = 0; index < writes.size(); ) {
      Layout.Segment segment = layout.locateSegment(writes.getKey(index));
      PackedWrites run = writes.subList(index, writes.findCeilingIndex(segment.span().end()));
      runsByGroup.computeIfAbsent(segment.route().getGroupId(), _ -> new ArrayList<>()).add(run);
      index += run.size();
    }
    runsByGroup.forEach(
        (group, runs) ->
            parts.put(
                group,
                new CommitPart(
                    PackedWrites.concatenate(runs), new ArrayList<>(), new ArrayList<>())));
  }

  private static CommitPart getPart(Map<GroupId, CommitPart> parts, GroupRoute route) {
    return parts.computeIfAbsent(
        route.getGroupId(),
        group -> new CommitPart(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
  }
}
