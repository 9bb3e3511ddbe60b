package dev.muro.server.admin;

import static dev.muro.server.admin.SystemProcedures.createInvalidArgument;
import static dev.muro.types.SqlType.INT8;
import static dev.muro.types.SqlType.TEXT;

import dev.muro.allocator.AllocatorControl;
import dev.muro.allocator.FragmentView;
import dev.muro.allocator.KeyColumn;
import dev.muro.allocator.StoredRelation;
import dev.muro.allocator.moves.MoveRecord;
import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.Assignment;
import dev.muro.allocator.search.Decision;
import dev.muro.allocator.search.Families;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.Family;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.CancellationScope;
import dev.muro.common.ClusterTopology;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.SqlState;
import dev.muro.cost.Placement;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.replica.SiteRule;
import dev.muro.server.admin.ProcedureDefinition.Arguments;
import dev.muro.types.KeyCodec;
import dev.muro.types.format.TextFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The procedures that force and cancel moves. Each returns when its moves have ended. */
final class MoveProcedures {
  private static final String REASON = "forced by an operator";

  /** A group that the allocator changes meanwhile is split again. */
  private static final int MAX_SPLIT_ROUND_COUNT = 4;

  private final ClusterTopology topology;
  private final GroupDirectory directory;
  private final AllocatorControl control;
  private final Supplier<Catalog> catalog;

  /**
   * Fails with 57P03 at a cut-off site, where the request would otherwise wait for the allocator.
   */
  private final Runnable majorityCheck;

  MoveProcedures(
      ClusterTopology topology,
      GroupDirectory directory,
      AllocatorControl control,
      Supplier<Catalog> catalog,
      Runnable majorityCheck) {
    this.topology = topology;
    this.directory = directory;
    this.control = control;
    this.catalog = catalog;
    this.majorityCheck = majorityCheck;
  }

  List<ProcedureDefinition> defineProcedures() {
    return List.of(
        addRange(
            defineGroupChange(
                "split_rows", arguments -> isolateSpans(resolveRange(arguments), arguments))),
        addPlacement(addRange(defineGroupChange("place_rows", this::placeRows))),
        defineGroupChange("split_fragment", this::splitFragment).addParameter("fragment_id", TEXT),
        addPlacement(
            defineGroupChange("move_group", this::moveGroup).addParameter("group_id", INT8)),
        defineGroupChange("merge_groups", this::mergeGroups)
            .addParameter("target_id", INT8)
            .addParameter("source_id", INT8),
        new ProcedureDefinition("cancel_move", this::cancelMove)
            .addParameter("move_id", INT8)
            .addColumn("state", TEXT));
  }

  private static ProcedureDefinition defineGroupChange(
      String name, Function<Arguments, List<GroupId>> body) {
    return new ProcedureDefinition(
            name,
            arguments ->
                body.apply(arguments).stream()
                    .<@Nullable Object[]>map(id -> new Object[] {id.value()})
                    .toList())
        .addColumn("group_id", INT8);
  }

  private static ProcedureDefinition addRange(ProcedureDefinition procedure) {
    return procedure
        .addParameter("table_name", TEXT)
        .addParameter("from_key", TEXT)
        .addParameter("to_key", TEXT);
  }

  private static ProcedureDefinition addPlacement(ProcedureDefinition procedure) {
    return procedure
        .addParameter("leader", TEXT)
        .addParameter("copies", TEXT)
        .addOptionalParameter("read_leases", TEXT);
  }

  private List<GroupId> placeRows(Arguments arguments) {
    List<Span> spans = resolveRange(arguments);
    // An invalid placement must be refused before anything is split.
    checkConstraints(
        spans,
        resolveAssignment(directory.getLayout().locateKey(spans.getFirst().start()), arguments));
    List<GroupId> groups = isolateSpans(spans, arguments);
    for (GroupId id : groups) {
      GroupRoute group = getGroup(id);
      reassignGroup(group, resolveAssignment(group, arguments), arguments);
    }
    return groups;
  }

  private List<GroupId> splitFragment(Arguments arguments) {
    String fragmentId = arguments.getValue("fragment_id", String.class);
    Layout layout = directory.getLayout();
    Span fragment =
        StoredRelation.listRelations(catalog.get()).stream()
            .map(StoredRelation::getSpan)
            .flatMap(span -> layout.partitionSpan(span).stream())
            .map(Layout.Segment::span)
            .filter(span -> FragmentView.formatFragmentId(span).equals(fragmentId))
            .findFirst()
            .orElseThrow(
                () ->
                    new MuroException(
                        SqlState.UNDEFINED_OBJECT,
                        "fragment \"" + fragmentId + "\" does not exist"));
    return isolateSpans(List.of(fragment), arguments);
  }

  private List<GroupId> moveGroup(Arguments arguments) {
    GroupRoute group = getGroup(new GroupId(arguments.getValue("group_id", Long.class)));
    reassignGroup(group, resolveAssignment(group, arguments), arguments);
    return List.of(group.getGroupId());
  }

  private List<GroupId> mergeGroups(Arguments arguments) {
    GroupRoute target = getGroup(new GroupId(arguments.getValue("target_id", Long.class)));
    GroupRoute source = getGroup(new GroupId(arguments.getValue("source_id", Long.class)));
    List<GroupId> ids = List.of(target.getGroupId(), source.getGroupId());
    if (ids.getFirst().equals(ids.getLast()) || ids.contains(GroupDescriptor.SYSTEM_GROUP)) {
      throw createInvalidArgument(
          "target_id and source_id must be two user groups, but are " + ids);
    }
    checkConstraints(source.descriptor().spans(), Assignment.of(target));
    if (!Assignment.of(source).hasSameVoters(Assignment.of(target))) {
      reassignGroup(
          source,
          new Assignment(target.leader(), target.descriptor().voters(), List.of()),
          arguments);
    }
    runMove(
        target.getGroupId(), Decision.Kind.MERGE, new Action.Merge(source.getGroupId()), arguments);
    return List.of(target.getGroupId());
  }

  private List<@Nullable Object[]> cancelMove(Arguments arguments) {
    MoveRecord move =
        arguments.awaitChange(control.cancelMove(arguments.getValue("move_id", Long.class)));
    return List.<@Nullable Object[]>of(new Object[] {move.state().name().toLowerCase(Locale.ROOT)});
  }

  /**
   * Splits groups until none has keys both inside and outside {@code spans}; returns those inside.
   */
  private List<GroupId> isolateSpans(List<Span> spans, Arguments arguments) {
    for (int round = 0; round < MAX_SPLIT_ROUND_COUNT; round++) {
      List<GroupId> groups = new ArrayList<>();
      boolean isolated = true;
      for (GroupRoute group : directory.getLayout().getRoutes()) {
        List<Span> part = SpanSets.intersect(group.descriptor().spans(), spans);
        if (part.equals(group.descriptor().spans())) {
          groups.add(group.getGroupId());
        } else if (!part.isEmpty()) {
          isolated = false;
          runMove(
              group.getGroupId(), Decision.Kind.SPLIT, new Action.Split(List.of(part)), arguments);
        }
      }
      if (isolated) {
        return groups;
      }
    }
    throw new MuroException(
        SqlState.OBJECT_IN_USE, "the groups keep changing; call muro.pause_allocator() first");
  }

  private void reassignGroup(GroupRoute group, Assignment target, Arguments arguments) {
    checkConstraints(group.descriptor().spans(), target);
    runMove(
        group.getGroupId(),
        Decision.Kind.ofReassignment(Assignment.of(group), target),
        new Action.Reassign(target),
        arguments);
  }

  /**
   * Fails with 22023 unless {@code target} satisfies the constraints of all rows in {@code spans}.
   */
  private void checkConstraints(List<Span> spans, Assignment target) {
    Placement placement = target.toPlacement(topology);
    for (PlacementConstraint constraint :
        Families.of(catalog.get(), Map.of()).listConstraints(spans)) {
      if (!constraint.isSatisfiedBy(placement)) {
        throw createInvalidArgument(
            "copies=%s violate a constraint with min_copies=%d and allowed_sites=%s; see muro.placement_constraints"
                .formatted(
                    placement.copies().stream().map(topology::getSiteName).toList(),
                    constraint.minCopyCount(),
                    topology.getSites().stream()
                        .filter(constraint::allowsSite)
                        .map(topology::getSiteName)
                        .toList()));
      }
    }
  }

  private void runMove(GroupId groupId, Decision.Kind kind, Action action, Arguments arguments) {
    majorityCheck.run();
    Decision decision = new Decision(groupId, kind, action, REASON, 0);
    CancellationScope.checkCancellation();
    long moveId = arguments.awaitChange(control.startMove(decision));
    MoveRecord move;
    try {
      move = arguments.await(control.awaitMove(moveId));
    } catch (MuroException error) {
      if (!CancellationScope.isCancelled()) {
        throw error;
      }
      move = arguments.awaitChange(control.cancelMove(moveId));
    }
    if (move.state() != MoveRecord.State.DONE) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "move %d ended as %s %s".formatted(move.moveId(), move.state(), move.failure()).strip());
    }
    CancellationScope.runUncancellable(() -> arguments.await(control.awaitDirectory(decision)));
  }

  private GroupRoute getGroup(GroupId id) {
    GroupRoute group = directory.getLayout().findGroup(id);
    if (group == null) {
      throw new MuroException(SqlState.UNDEFINED_OBJECT, "group " + id.value() + " does not exist");
    }
    return group;
  }

  /**
   * Returns the keys of the named table's, index's or sequence's family from from_key up to to_key.
   */
  private List<Span> resolveRange(Arguments arguments) {
    Catalog current = catalog.get();
    String name = arguments.getValue("table_name", String.class);
    SequenceDescriptor sequence = current.findSequence(name).orElse(null);
    if (sequence != null) {
      if (!arguments.getList("from_key").isEmpty() || !arguments.getList("to_key").isEmpty()) {
        throw createInvalidArgument("from_key and to_key must be NULL for sequence " + name);
      }
      return List.of(StorageKeys.createSpan(sequence.getKeySpaceId()));
    }
    IndexDescriptor index =
        current.findIndex(name).orElseGet(() -> current.getTable(name).getClusteredIndex());
    List<KeyColumn> keyColumns = KeyColumn.listKeyColumns(current, current.getOwner(index), index);
    Bytes start = encodeKey(arguments, "from_key", keyColumns);
    Bytes end = encodeKey(arguments, "to_key", keyColumns);
    if (!end.isEmpty() && start.compareTo(end) >= 0) {
      throw createInvalidArgument(
          "from_key=%s must be below to_key=%s"
              .formatted(arguments.getList("from_key"), arguments.getList("to_key")));
    }
    Family family =
        current.listFamilies().stream()
            .filter(other -> other.keySpaceIds().contains(index.keySpaceId()))
            .findFirst()
            .orElseThrow();
    return SpanSets.normalize(Families.toSpans(family, start, end.isEmpty() ? null : end));
  }

  private static Bytes encodeKey(Arguments arguments, String name, List<KeyColumn> keyColumns) {
    List<String> values = arguments.getList(name);
    if (values.size() > keyColumns.size()) {
      throw createInvalidArgument(
          "%s=%s has more values than the key %s"
              .formatted(name, values, keyColumns.stream().map(KeyColumn::name).toList()));
    }
    BytesWriter writer = new BytesWriter();
    for (int i = 0; i < values.size(); i++) {
      KeyColumn column = keyColumns.get(i);
      Object value =
          TextFormat.parse(
              values.get(i), column.type(), arguments.context().getEvaluationContext());
      KeyCodec.writeValue(writer, value, column.descending());
    }
    return writer.toBytes();
  }

  private Assignment resolveAssignment(GroupRoute group, Arguments arguments) {
    List<NodeId> voters = new ArrayList<>();
    arguments.getList("copies").forEach(name -> voters.add(chooseNode(name, group, voters)));
    String violation = SiteRule.findViolation(topology, voters);
    if (violation != null) {
      throw createInvalidArgument("copies=" + arguments.getList("copies") + ": " + violation);
    }
    NodeId leader = findVoter(voters, arguments.getValue("leader", String.class));
    List<NodeId> leaseHolders =
        arguments.getList("read_leases").stream()
            .map(name -> findVoter(voters, name))
            .filter(node -> !node.equals(leader))
            .distinct()
            .toList();
    return new Assignment(leader, voters, leaseHolders);
  }

  /** For a site, prefers the node that has a copy, and then the one with the fewest groups. */
  private NodeId chooseNode(String name, GroupRoute group, List<NodeId> chosen) {
    List<GroupRoute> routes = directory.getLayout().getRoutes();
    return topology.getNodeIds().stream()
        .filter(node -> hasName(node, name) && !chosen.contains(node))
        .filter(node -> topology.isActive(node) || group.descriptor().voters().contains(node))
        .min(
            Comparator.comparing((NodeId node) -> !group.descriptor().voters().contains(node))
                .thenComparingLong(
                    node ->
                        routes.stream()
                            .filter(route -> route.descriptor().voters().contains(node))
                            .count()))
        .orElseThrow(
            () ->
                createInvalidArgument(
                    "\"" + name + "\" in copies is not a further node, or a site with one"));
  }

  private NodeId findVoter(List<NodeId> voters, String name) {
    return voters.stream()
        .filter(node -> hasName(node, name))
        .findFirst()
        .orElseThrow(() -> createInvalidArgument("\"" + name + "\" is not among the copies"));
  }

  private boolean hasName(NodeId node, String name) {
    NodeInfo info = topology.getNode(node);
    return info.name().equals(name) || info.siteName().equals(name);
  }
}
