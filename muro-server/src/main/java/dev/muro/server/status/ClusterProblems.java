package dev.muro.server.status;

import dev.muro.common.DiskSpace;
import dev.muro.raft.NodeHealth;
import dev.muro.server.status.ClusterOverview.Node;
import dev.muro.server.status.ClusterOverview.Problem;
import dev.muro.server.status.ClusterOverview.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the problems of a {@link ClusterOverview}. */
final class ClusterProblems {
  private ClusterProblems() {}

  /** Returns the critical problems first. */
  static List<Problem> listProblems(int unavailableGroupCount, List<Site> sites, List<Node> nodes) {
    List<Problem> problems = new ArrayList<>();
    List<Site> answeringSites = sites.stream().filter(site -> site.reachableCount() > 0).toList();
    if (answeringSites.size() == 1 && sites.size() > 2) {
      String name = answeringSites.getFirst().name();
      problems.add(
          new Problem(
              true,
              name,
              null,
              "This site, "
                  + name
                  + ", is cut off: no other site answers, so their state is unknown."));
    }
    if (unavailableGroupCount > 0) {
      problems.add(
          new Problem(
              true,
              null,
              null,
              "Groups without a reachable majority: "
                  + unavailableGroupCount
                  + ". Statements on their rows fail with 57P03."));
    }
    Set<String> unreachableSites = new HashSet<>();
    for (Site site : sites) {
      if (site.reachableCount() == 0 && site.nodeCount() > 1) {
        unreachableSites.add(site.name());
        problems.add(
            new Problem(
                true,
                site.name(),
                null,
                "None of the %d nodes of site %s answers."
                    .formatted(site.nodeCount(), site.name())));
      }
    }
    for (Node node : nodes) {
      String symptom =
          node.report() == null ? "does not answer" : findSymptom(node.report().status());
      if (symptom != null && !unreachableSites.contains(node.site())) {
        problems.add(
            new Problem(
                node.report() == null,
                node.site(),
                node.name(),
                "Node " + node.name() + " " + symptom + "."));
      }
    }
    problems.sort(Comparator.comparing(problem -> !problem.isCritical()));
    return problems;
  }

  private static @Nullable String findSymptom(NodeStatus status) {
    if (status.diskSpace() != DiskSpace.AVAILABLE) {
      return "has a full disk";
    } else if (status.health().isDegraded()) {
      return status.health() == NodeHealth.SLOW_DISK
          ? "has a slow disk"
          : "gets too little CPU time";
    } else if (status.blockedCount() > 0) {
      return "has groups that wait for a missing voter";
    }
    return status.diskLost() ? "started without data and is catching up" : null;
  }
}
