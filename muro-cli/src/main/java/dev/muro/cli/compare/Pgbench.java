package dev.muro.cli.compare;

import dev.muro.cli.topology.Link;
import dev.muro.cli.topology.LinkProfile;
import dev.muro.cli.topology.Topology;
import dev.muro.cli.topology.TopologyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stock pgbench at the head office, against either database. */
public record Pgbench(Path program, ComparedSystem system, int seconds) {
  private static final int SCALE = 10;
  private static final int CLIENT_COUNT = 64;
  private static final int THREAD_COUNT = 8;
  private static final int QUORUM_RTT_MS = 20;
  private static final int LINK_MBIT_S = 1_000;
  private static final Pattern TRANSACTION_COUNT = Pattern.compile("actually processed: (\\d+)");

  /** Returns three sites of one node each, all 20 ms apart. */
  public static Topology createTopology() {
    Topology generated = Topology.generate(3, 1, LinkProfile.STANDARD, TopologyFile.EMPTY);
    return new Topology(
        generated.sites(),
        generated.links().stream()
            .map(link -> new Link(link.from(), link.to(), QUORUM_RTT_MS, LINK_MBIT_S))
            .toList());
  }

  /** Returns the figures by name. Each run follows a warm-up of the same length. */
  public Map<String, Double> measureAll() throws IOException, InterruptedException {
    system.runClient(program, "--initialize", "--quiet", "--scale", Integer.toString(SCALE));
    Map<String, Double> figures = new LinkedHashMap<>();
    runScript("select-only");
    double cpuSecondsBefore = system.readCpuSeconds();
    double readCount = runScript("select-only");
    figures.put("point reads/s", readCount / seconds);
    figures.put(
        "point reads/s per server core", readCount / (system.readCpuSeconds() - cpuSecondsBefore));
    runScript("tpcb-like");
    figures.put("TPC-B transactions/s", runScript("tpcb-like") / seconds);
    return figures;
  }

  /** Returns the number of committed transactions. */
  private double runScript(String script) throws IOException, InterruptedException {
    String output =
        system.runClient(
            program,
            "--builtin=" + script,
            "--protocol=prepared",
            "--no-vacuum",
            "--max-tries=0",
            "--client=" + CLIENT_COUNT,
            "--jobs=" + THREAD_COUNT,
            "--time=" + seconds);
    Matcher matcher = TRANSACTION_COUNT.matcher(output);
    if (!matcher.find()) {
      throw new IOException("pgbench printed no transaction count:\n" + output);
    }
    return Double.parseDouble(matcher.group(1));
  }
}
