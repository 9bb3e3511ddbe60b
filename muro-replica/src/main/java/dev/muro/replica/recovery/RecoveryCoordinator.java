package dev.muro.replica.recovery;

import dev.muro.common.GroupId;
import dev.muro.common.Member;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.recovery.RecoveryProtocol.Install;
import dev.muro.replica.recovery.RecoveryProtocol.Request;
import dev.muro.replica.recovery.RecoveryProtocol.Response;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The operator's side of a recovery. It keeps no state, so another run, on any host, finishes an
 * interrupted one.
 */
public final class RecoveryCoordinator {
  /** The result of a run. */
  public sealed interface Outcome {}

  /** Nothing is lost. {@code lastPlan} is the one that started this cluster, if a node has it. */
  public record Unnecessary(@Nullable RecoveryPlan lastPlan) implements Outcome {}

  /**
   * No node was changed. The final plan also uses the entries that are not applied yet.
   *
   * @param isInterrupted whether an earlier run has left nodes suspended
   */
  public record Previewed(RecoveryPlan plan, boolean isInterrupted) implements Outcome {}

  /** All survivors have installed {@code plan}. */
  public record Applied(RecoveryPlan plan) implements Outcome {}

  /** A node has about as many seconds to restart. */
  private static final int MAX_SUSPEND_ATTEMPT_COUNT = 120;

  private static final int ATTEMPTS_PER_PROGRESS_REPORT = 15;

  private final RecoveryChannel channel;
  private final Planner planner;

  /** A pure function. */
  public interface Planner {
    /** {@code lastPlan} has started the surveyed cluster, if a recovery has and a node has it. */
    RecoveryPlan computePlan(Survey survey, @Nullable RecoveryPlan lastPlan);
  }

  public RecoveryCoordinator(RecoveryChannel channel, Planner planner) {
    this.channel = channel;
    this.planner = planner;
  }

  /**
   * Plans a cluster without the nodes and sites in {@code lostTargets}, and with {@code applies}
   * starts it.
   *
   * @throws IOException if a lost node answers, or any other member does not
   */
  public Outcome recoverCluster(List<String> lostTargets, boolean applies) throws IOException {
    Survivors survivors =
        Survivors.selectFrom(
            channel.callNodes(channel.listNodeNames(), new RecoveryProtocol.Describe()),
            lostTargets);
    Install pending = findPendingInstall(survivors);
    if (pending != null && !applies) {
      return new Previewed(pending.plan(), true);
    }
    if (pending != null) {
      callAll(survivors.listNames(), pending);
      // More nodes may have been lost since that plan.
      Outcome next = recoverCluster(lostTargets, true);
      return next instanceof Unnecessary ? new Applied(pending.plan()) : next;
    }

    Install last = fetchInstall(survivors, survivors.membership().clusterId());
    RecoveryPlan lastPlan = last == null ? null : last.plan();
    // A route that is read later than the copies of a running group would look like a loss.
    List<GroupDescriptor> knownGroups = fetchKnownGroups(survivors.listCurrentNames());
    RecoveryPlan preview =
        planner.computePlan(
            survivors
                .withResponses(callAll(survivors.listNames(), new RecoveryProtocol.Describe()))
                .createSurvey(knownGroups),
            lastPlan);
    boolean isInterrupted = survivors.hasNode(node -> node.suspensionId() != null);
    if (survivors.lostNodes().isEmpty()
        && preview.losses().isEmpty()
        && !isInterrupted
        && !survivors.hasNode(Response::copied)) {
      return new Unnecessary(lastPlan);
    }
    return applies
        ? new Applied(applyNewPlan(survivors, lastPlan))
        : new Previewed(preview, isInterrupted);
  }

  /**
   * Blocks until every voter in the cluster of {@code plan} has an intact copy. That includes
   * copying the groups that have one copy left, so it has no timeout; {@code onWait} gets the
   * awaited nodes now and then.
   */
  public void waitUntilServing(RecoveryPlan plan, Consumer<Set<String>> onWait) throws IOException {
    Set<String> awaited =
        plan.membership().listCurrentMembers().stream()
            .map(Member::name)
            .collect(Collectors.toCollection(TreeSet::new));
    for (int attempt = 1; !awaited.isEmpty(); attempt++) {
      channel.waitBeforeRetry();
      if (attempt % ATTEMPTS_PER_PROGRESS_REPORT == 0) {
        onWait.accept(awaited);
      }
      // The allocator may already be moving the groups of the plan.
      List<GroupDescriptor> groups =
          channel
              .callNodes(
                  List.of(awaited.iterator().next()), new RecoveryProtocol.FetchDirectory(Map.of()))
              .responses()
              .values()
              .stream()
              .flatMap(node -> node.newerGroups().stream())
              .toList();
      channel
          .callNodes(
              groups.isEmpty() ? List.of() : List.copyOf(awaited), new RecoveryProtocol.Describe())
          .responses()
          .forEach(
              (name, node) -> {
                if (node.report()
                    .hasIntactCopiesFor(
                        Objects.requireNonNull(plan.membership().findMember(name)).id(), groups)) {
                  awaited.remove(name);
                }
              });
    }
  }

  private RecoveryPlan applyNewPlan(Survivors survivors, @Nullable RecoveryPlan lastPlan)
      throws IOException {
    List<String> names = survivors.listNames();
    suspendNodes(names);

    Map<GroupId, Long> highestTerms = new TreeMap<>();
    survivors
        .withResponses(callAll(names, new RecoveryProtocol.Replay(Map.of())))
        .createSurvey(List.of())
        .computeHighestPositions()
        .forEach((groupId, position) -> highestTerms.put(groupId, position.term()));
    Survivors replayed =
        survivors.withResponses(callAll(names, new RecoveryProtocol.Replay(highestTerms)));

    RecoveryPlan plan =
        planner.computePlan(
            replayed.createSurvey(fetchKnownGroups(replayed.listCurrentNames())), lastPlan);
    callAll(
        names,
        new Install(plan, replayed.mapSuspensionIds(), highestTerms, replayed.listOutdatedNodes()));
    return plan;
  }

  /** Reads one directory whole, and from the others what that one lacks. */
  private List<GroupDescriptor> fetchKnownGroups(List<String> names) throws IOException {
    Map<GroupId, GroupDescriptor> groups = new TreeMap<>();
    for (List<String> called :
        List.of(names.stream().limit(1).toList(), names.stream().skip(1).toList())) {
      Map<GroupId, Long> generations = new TreeMap<>();
      groups.forEach((groupId, group) -> generations.put(groupId, group.generation()));
      for (Response response :
          callAll(called, new RecoveryProtocol.FetchDirectory(generations)).values()) {
        response
            .newerGroups()
            .forEach(
                group ->
                    groups.merge(
                        group.groupId(),
                        group,
                        BinaryOperator.maxBy(
                            Comparator.comparingLong(GroupDescriptor::generation))));
      }
    }
    return List.copyOf(groups.values());
  }

  private void suspendNodes(List<String> names) throws IOException {
    Set<String> awaited = new TreeSet<>(names);
    for (int attempt = 1; ; attempt++) {
      RecoveryChannel.Replies replies =
          channel.callNodes(List.copyOf(awaited), new RecoveryProtocol.Suspend());
      replies
          .responses()
          .forEach(
              (name, node) -> {
                if (node.suspensionId() != null) {
                  awaited.remove(name);
                }
              });
      if (awaited.isEmpty()) {
        return;
      }
      if (attempt == MAX_SUSPEND_ATTEMPT_COUNT) {
        throw new IOException(
            "nodes %s have not restarted (%s); start them, and repeat the command"
                .formatted(awaited, replies.failures()));
      }
      channel.waitBeforeRetry();
    }
  }

  /** Returns a plan that some node has stored, and that a suspended node has yet to install. */
  private @Nullable Install findPendingInstall(Survivors survivors) throws IOException {
    Set<Long> suspensionIds = survivors.mapSuspensionIds().keySet();
    for (long clusterId :
        survivors.responses().values().stream()
            .map(Response::plannedClusterId)
            .filter(Objects::nonNull)
            .distinct()
            .toList()) {
      if (!suspensionIds.isEmpty()
          && !survivors.membership().predecessorIds().contains(clusterId)) {
        Install install = fetchInstall(survivors, clusterId);
        if (install != null
            && !Collections.disjoint(suspensionIds, install.suspensionIds().keySet())) {
          return install;
        }
      }
    }
    return null;
  }

  private @Nullable Install fetchInstall(Survivors survivors, long clusterId) throws IOException {
    for (Map.Entry<String, Response> node : survivors.responses().entrySet()) {
      if (Objects.equals(node.getValue().plannedClusterId(), clusterId)) {
        return callAll(List.of(node.getKey()), new RecoveryProtocol.FetchInstall())
            .values()
            .iterator()
            .next()
            .install();
      }
    }
    return null;
  }

  private Map<String, Response> callAll(List<String> names, Request request) throws IOException {
    RecoveryChannel.Replies replies = channel.callNodes(names, request);
    if (!replies.failures().isEmpty()) {
      throw new IOException(
          "the command is unfinished; repeat it once these nodes work:  " + replies.failures());
    }
    return replies.responses();
  }
}
