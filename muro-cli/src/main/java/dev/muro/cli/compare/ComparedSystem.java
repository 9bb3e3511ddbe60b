package dev.muro.cli.compare;

import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.ClusterInitializer;
import dev.muro.cli.cluster.LocalCluster;
import dev.muro.cli.cluster.PortLayout;
import dev.muro.cli.cluster.PostgresCluster;
import dev.muro.cli.cluster.Programs;
import dev.muro.cli.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A database that runs for one comparison, in a directory of its own that closing deletes. */
public final class ComparedSystem implements AutoCloseable {
  /** The databases that run behind the link emulator. */
  public enum Kind {
    MURO,
    POSTGRES
  }

  private final ClusterDirectory directory;
  private final Thread shutdownHook = new Thread(this::removeQuietly, "compare-shutdown");
  private volatile @Nullable LocalCluster muro;
  private volatile @Nullable PostgresCluster postgres;

  /** Fails if {@code path} exists, because closing would delete it. */
  public ComparedSystem(Path path) throws IOException {
    if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      throw new IllegalArgumentException(path + " exists; remove it or use another --dir");
    }
    directory = ClusterDirectory.of(path);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public void startMuro(Topology topology, PortLayout ports)
      throws IOException, InterruptedException {

    ClusterInitializer.initializeDirectory(directory, topology, ports);

    LocalCluster cluster = LocalCluster.open(directory);
    muro = cluster;
    cluster.startAttached();
  }

  public void startPostgres(
      Topology topology, PortLayout ports, Path binDirectory, int maxConnectionCount)
      throws IOException, InterruptedException {
    PostgresCluster cluster = new PostgresCluster(directory, topology, ports, binDirectory);
    postgres = cluster;
    cluster.start(maxConnectionCount);
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  /** Returns the CPU time of all Muro's nodes, or of PostgreSQL's primary. */
  double readCpuSeconds() throws IOException {
    PostgresCluster cluster = postgres;
    return cluster != null
        ? cluster.readCpuSeconds()
        : Objects.requireNonNull(muro).readCpuSeconds();
  }

  /** Runs one of PostgreSQL's client programs at the head office, and returns its output. */
  public String runClient(Path program, String... arguments)
      throws IOException, InterruptedException {
    ClusterDescription description = directory.readDescription();
    ClusterDescription.Node node = description.listNodes().getFirst();
    List<String> command = new ArrayList<>(List.of(program.toString()));
    command.addAll(List.of(arguments));
    return Programs.runProgram(
        command,
        Map.of(
            "PGHOST",
            node.host(),
            "PGPORT",
            Integer.toString(node.sqlPort()),
            "PGUSER",
            description.user(),
            "PGPASSWORD",
            description.password(),
            "PGDATABASE",
            description.database()));
  }

  @Override
  public void close() {
    removeQuietly();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private synchronized void removeQuietly() {
    try {
      if (muro != null) {
        muro.stop();
      }
      if (postgres != null) {
        postgres.stop();
      }
      ClusterDirectory.deleteRecursively(directory.root());
    } catch (IOException | InterruptedException e) {
      System.err.println("muro: could not remove " + directory.root() + ": " + e);
    }
  }
}
