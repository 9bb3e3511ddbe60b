package dev.muro.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.muro.bench.outage.FaultKind;
import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.LocalCluster;
import dev.muro.cli.cluster.LocalOutageInjector;
import dev.muro.cli.cluster.ProcessState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deploys three sites on three loopback addresses, each with its own emulator and generator. */
class SeparateHostsTest {
  private static final List<String> SITES = List.of("hq", "r01", "r02");
  private static final List<String> HOSTS = List.of("127.0.0.2", "127.0.0.3", "127.0.0.4");
  private static final String BENCH =
      "bench payday --customers=600 --accounts=1500 --history-rows=3000 --rate=100"
          + " --min-warm-up-seconds=1 --seconds=3 --probe --audit-repeats=1";

  @TempDir Path directory;

  @Test
  void generatorsAtTheSitesYieldOneCheckedReport() throws Exception {
    assertThat(configureHosts(HOSTS)).isZero();
    try (Stream<Path> files = Files.list(getHostDirectory(1).resolve("certificates"))) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .containsExactlyInAnyOrder("ca.crt", "node-1.crt", "node-1.key");
    }
    String records = "--records=" + directory.resolve("first");
    try {
      assertThat(runAtAllSites(_ -> "cluster start")).containsOnly(0);
      assertThat(initializeCluster()).isZero();
      assertThat(runCommand("cluster fault kill r01", "--dir=" + getHostDirectory(0))).isEqualTo(2);
      assertThat(runAtAllSites(site -> BENCH + " --site=" + site, records)).containsOnly(0);
      assertThat(runCommand(BENCH + " --site=hq", records, "--dir=" + getHostDirectory(0)))
          .isEqualTo(2);
    } finally {
      runAtAllSites(_ -> "cluster stop");
    }
    String cluster = "--cluster=" + directory.resolve("hosts/cluster.json");
    Path reportFile = directory.resolve("report.json");
    assertThat(runCommand(BENCH + " --merge", records, cluster, "--json=" + reportFile)).isZero();
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    assertThat(report.at("/tellers/sites").findValuesAsText("name")).isEqualTo(SITES);
    assertThat(report.at("/resources/nodes")).hasSize(3);
    assertThat(report.at("/probe/whole_run/count").asLong()).isPositive();
    assertThat(report.at("/summary/hot_site_steal/mean_percent").isNumber()).isTrue();
    assertThat(report.at("/summary/audits").findValues("idle_seconds"))
        .hasSize(6)
        .allMatch(JsonNode::isNumber);
    assertThat(report.at("/check/coverage/acknowledged_transfer_count").asLong()).isPositive();
    assertThat(runCommand(BENCH + " --merge --seed=2", records, cluster)).isEqualTo(2);

    // Without one site's history, the final state has transfers that no client sent.
    Files.copy(
        directory.resolve("first/hq.record"),
        directory.resolve("first/r01.record"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(runCommand(BENCH + " --merge", records, cluster)).isEqualTo(1);
  }

  @Test
  void newConfigurationServesNothingWithoutThePreviousData() throws Exception {
    assertThat(configureTopology(formatTopology(HOSTS), "")).isZero();
    String password = ClusterDirectory.of(directory.resolve("hosts")).readDescription().password();
    try {
      assertThat(runAtAllSites(_ -> "cluster start")).containsOnly(0);

      ClusterDescription description = ClusterDirectory.of(getHostDirectory(0)).readDescription();
      String url =
          "jdbc:postgresql://127.0.0.1:" + description.listNodes().getFirst().sqlPort() + "/muro";
      assertThatThrownBy(
              () -> DriverManager.getConnection(url, description.user(), password).close())
          .hasFieldOrPropertyWithValue("SQLState", "57P03")
          .hasMessageContaining("muro cluster init");

      // A host's commands work without the password, and none of its files has it.
      assertThat(initializeCluster()).isZero();
      LocalCluster host = LocalCluster.open(ClusterDirectory.of(getHostDirectory(0)));
      assertThat(host.probeNode(description.listLocalNodes().getFirst()).sqlFailure()).isEmpty();
      assertThat(runCommand("cluster token --site=hq", "--dir=" + getHostDirectory(0))).isOne();
      for (String file : List.of("cluster.json", "nodes/hq-1/config.json")) {
        assertThat(getHostDirectory(0).resolve(file)).content().doesNotContain(password);
      }
    } finally {
      runAtAllSites(_ -> "cluster stop");
    }
  }

  @Test
  void emulatorHostCutsItsSiteAndANodeOutlastsTheStartTimeout() throws Exception {
    String topology =
        """
        {"sites": [{"name": "hq", "hosts": ["127.0.0.2", "127.0.0.3"], "emulator_host": "127.0.0.4"},
                   {"name": "r01", "hosts": ["127.0.0.5"]}, {"name": "r02", "hosts": ["127.0.0.6"]}]}
        """;
    assertThat(configureTopology(topology)).isZero();
    String nodeHost = "--dir=" + getHostDirectory(0);
    String emulatorHost = "--dir=" + getHostDirectory(2);
    LocalCluster node = LocalCluster.open(ClusterDirectory.of(getHostDirectory(0)));
    LocalCluster emulator = LocalCluster.open(ClusterDirectory.of(getHostDirectory(2)));
    try {
      assertThat(runCommand("cluster start", emulatorHost)).isZero();
      assertThat(runCommand("cluster start --timeout-seconds=1", nodeHost)).isOne();
      assertThat(node.probeNode(node.getDescription().listLocalNodes().getFirst()).state())
          .isEqualTo(ProcessState.RUNNING);

      assertThat(runCommand("cluster fault partition hq", nodeHost)).isEqualTo(2);
      assertThat(runCommand("cluster fault partition r01", emulatorHost)).isEqualTo(2);
      assertThat(emulator.listCutLinks()).isEmpty();
      assertThat(runCommand("cluster fault partition hq", emulatorHost)).isZero();
      assertThat(emulator.listCutLinks()).hasSize(4);

      LocalOutageInjector injector = new LocalOutageInjector(getHostDirectory(2));
      assertThat(injector.supportsFault(FaultKind.PAUSE, "hq")).isFalse();
      assertThat(injector.supportsFault(FaultKind.PARTITION, "hq")).isTrue();
      injector.endFault(FaultKind.PARTITION, "hq");
      assertThat(emulator.listCutLinks()).isEmpty();
    } finally {
      node.killNodes(node.getDescription().listLocalNodes());
      emulator.stop();
    }
  }

  @Test
  void rejectsARepeatedHostAndAPathWithoutCreatingFiles() throws IOException {
    assertThat(configureHosts(List.of("127.0.0.2", "127.0.0.3", "127.0.0.2"))).isEqualTo(2);
    assertThat(configureHosts(List.of("127.0.0.2", "127.0.0.3", "../other"))).isEqualTo(2);
    assertThat(directory.resolve("hosts")).doesNotExist();
  }

  @Test
  void directoryOfAnIpv6HostCanBeOnAClassPath() throws IOException {
    assertThat(configureHosts(List.of("127.0.0.2", "127.0.0.3", "::1"))).isZero();
    assertThat(directory.resolve("hosts/__1/nodes/r02-1/config.json")).exists();
  }

  private int configureHosts(List<String> hosts) throws IOException {
    return configureTopology(formatTopology(hosts));
  }

  private static String formatTopology(List<String> hosts) {
    return IntStream.range(0, SITES.size())
        .mapToObj(
            index ->
                "{\"name\": \"%s\", \"hosts\": [\"%s\"]}"
                    .formatted(SITES.get(index), hosts.get(index)))
        .collect(Collectors.joining(",", "{\"sites\": [", "]}"));
  }

  private int configureTopology(String topology) throws IOException {
    return configureTopology(topology, " --emulate-links");
  }

  private int configureTopology(String topology, String options) throws IOException {
    Path topologyFile = Files.writeString(directory.resolve("topology.json"), topology);
    return runCommand(
        "cluster configure --base-port=" + ClusterCommandTest.findBasePort() + options,
        "--topology=" + topologyFile,
        "--dir=" + directory.resolve("hosts"));
  }

  private int initializeCluster() {
    return runCommand("cluster init", "--cluster=" + directory.resolve("hosts/cluster.json"));
  }

  private Path getHostDirectory(int siteIndex) {
    return directory.resolve("hosts").resolve(HOSTS.get(siteIndex));
  }

  private List<Integer> runAtAllSites(UnaryOperator<String> commandBySite, String... arguments) {
    return SITES.stream()
        .gather(
            Gatherers.mapConcurrent(
                SITES.size(),
                site -> {
                  List<String> line = new ArrayList<>(List.of(arguments));
                  line.add("--dir=" + getHostDirectory(SITES.indexOf(site)));
                  return runCommand(commandBySite.apply(site), line.toArray(String[]::new));
                }))
        .toList();
  }

  private static int runCommand(String words, String... arguments) {
    return Main.createCommandLine()
        .execute(
            Stream.concat(Stream.of(words.split(" ")), Stream.of(arguments))
                .toArray(String[]::new));
  }
}
