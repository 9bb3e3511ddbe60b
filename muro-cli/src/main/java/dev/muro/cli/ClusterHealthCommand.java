package dev.muro.cli;

import dev.muro.server.status.ClientLoad;
import dev.muro.server.status.ClusterOverview;
import dev.muro.server.status.StatusOperations;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "health",
    description =
        "Print each site's load and all problems. Exits with 1 if a node does not answer.")
final class ClusterHealthCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-8s %8s %9s %9s %12s %14s%n";

  @Mixin HelpOption help = new HelpOption();

  @ArgGroup(multiplicity = "1")
  ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException {
    ClusterOverview overview =
        new AdminClient(cluster.openSession()).callAnyNode(StatusOperations.FETCH_OVERVIEW);
    System.out.printf(
        ROW_FORMAT, "site", "nodes_up", "reads/s", "commits/s", "read_p99_ms", "commit_p99_ms");
    for (ClusterOverview.Site site : overview.sites()) {
      ClientLoad.Summary load = site.load();
      System.out.printf(
          ROW_FORMAT,
          site.name(),
          site.reachableCount() + "/" + site.nodeCount(),
          formatNumber(load.readsPerSecond()),
          formatNumber(load.commitsPerSecond()),
          formatNumber(load.readP99Millis()),
          formatNumber(load.commitP99Millis()));
    }
    overview.problems().forEach(problem -> System.out.println(problem.message()));
    return overview.problems().stream().anyMatch(ClusterOverview.Problem::isCritical)
        ? ExitCode.SOFTWARE
        : ExitCode.OK;
  }

  private static String formatNumber(@Nullable Double value) {
    return value == null ? "-" : String.format(Locale.ROOT, "%.1f", value);
  }
}
