package dev.muro.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.LocalCluster;
import dev.muro.cli.cluster.PortLayout;
import dev.muro.cli.cluster.ProcessState;
import dev.muro.cli.topology.LinkProfile;
import dev.muro.cli.topology.Topology;
import dev.muro.cli.topology.TopologyFile;
import dev.muro.testing.TestPorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the cluster commands against real node and emulator processes. */
class ClusterCommandTest {
  @TempDir Path directory;

  private final StringWriter errors = new StringWriter();

  @AfterEach
  void stopCluster() {
    if (Files.exists(directory.resolve("cluster.json"))) {
      runClusterCommand("stop");
    }
  }

  @Test
  void startsInjectsFaultsAndRestarts() throws IOException {
    expectSuccess("start", "--sites", "3", "--base-port", findBasePort());
    LocalCluster cluster = openCluster();
    ClusterDescription description = cluster.getDescription();
    ClusterDescription.Node node = description.resolveTarget("r02-1").getFirst();
    assertThat(Files.getPosixFilePermissions(directory.resolve("cluster.json")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(description.links()).hasSize(3);
    assertThat(directory.resolve("uninitialized")).doesNotExist();

    expectSuccess("fault", "partition", "r02");
    assertThat(cluster.listCutLinks()).hasSize(4);
    expectSuccess("fault", "heal");
    assertThat(cluster.listCutLinks()).isEmpty();

    expectSuccess("fault", "pause", "r02");
    expectSuccess("fault", "resume", "r02-1");
    expectSuccess("fault", "wipe", "r02");
    assertThat(cluster.probeNode(node).state()).isEqualTo(ProcessState.STOPPED);
    assertThat(Path.of(node.dataDirectory())).isEmptyDirectory();
    assertThat(runClusterCommand("fault", "pause", "r02")).isEqualTo(1);
    expectSuccess("fault", "restart", "r02");
    assertThat(cluster.probeNode(node).sqlFailure()).isEmpty();
    assertThat(openCluster().getDescription().resolveTarget("r02").getFirst().pid())
        .isNotEqualTo(node.pid());

    assertThat(runClusterCommand("fault", "kill", "r07")).isEqualTo(2);
    assertThat(runClusterCommand("start", "--sites", "4")).isEqualTo(2);
    expectSuccess("fault", "kill", "hq", "r01");
    expectSuccess("start");
    assertThat(openCluster().getDescription().password()).isEqualTo(description.password());

    expectSuccess("stop");
    assertThat(description.listNodes())
        .allMatch(member -> cluster.probeNode(member).state() == ProcessState.STOPPED);
    assertThat(cluster.getEmulatorState()).isEqualTo(ProcessState.STOPPED);
  }

  @Test
  void rejectsInvalidOptionsWithoutCreatingFiles(@TempDir Path otherDirectory) throws IOException {
    Path topologyFile =
        Files.writeString(
            otherDirectory.resolve("topology.json"), "{\"links\": [{\"from\": \"hq\"}]}");

    assertThat(runClusterCommand("start", "--sites", "0")).isEqualTo(2);
    assertThat(runClusterCommand("start", "--base-port", "65535")).isEqualTo(2);
    assertThat(runClusterCommand("start", "--topology", topologyFile.toString())).isEqualTo(1);
    assertThat(runClusterCommand("status")).isEqualTo(1);
    assertThat(errors.toString())
        .contains("--sites is 0", "topology.json is not valid", "no cluster.json");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void refusesDirectoryWhoseFilesItWouldReplace() throws IOException {
    Path file =
        Files.writeString(Files.createDirectory(directory.resolve("lib")).resolve("a"), "a");

    assertThat(runClusterCommand("start", "--sites", "3", "--base-port", findBasePort()))
        .isEqualTo(1);
    assertThat(file).exists();
  }

  static String findBasePort() throws IOException {
    Topology topology = Topology.generate(3, 1, LinkProfile.STANDARD, TopologyFile.EMPTY);
    return Integer.toString(PortLayout.findFree(TestPorts.getFirstPort(), topology).basePort());
  }

  private LocalCluster openCluster() throws IOException {
    return LocalCluster.open(ClusterDirectory.of(directory));
  }

  private void expectSuccess(String command, String... arguments) {
    assertThat(runClusterCommand(command, arguments)).as(errors::toString).isZero();
  }

  private int runClusterCommand(String command, String... arguments) {
    List<String> line = new ArrayList<>(List.of("cluster", command, "--dir", directory.toString()));
    line.addAll(List.of(arguments));
    return Main.createCommandLine()
        .setErr(new PrintWriter(errors, true))
        .execute(line.toArray(String[]::new));
  }
}
