package dev.muro.cli.cluster;

import dev.muro.bench.report.EmulatorProbe;
import dev.muro.wan.DelayError;
import dev.muro.wan.WanConfig;
import dev.muro.wan.WanControlClient;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The link emulator of a local directory, in one process or several. */
final class LocalEmulator implements EmulatorProbe {
  private final ClusterDirectory directory;
  private final List<ManagedProcess> processes;
  private long lastProbeNanos = System.nanoTime();
  private double lastCpuSeconds;

  LocalEmulator(ClusterDirectory directory) {
    this.directory = directory;
    processes = directory.listEmulatorProcesses();
  }

  /** Starts the processes, and returns when all their routes are bound. */
  void start(boolean detached, Deadline deadline) throws IOException, InterruptedException {
    for (ManagedProcess process : processes) {
      startProcess(process, detached, deadline);
    }
  }

  List<WanControlClient> createClients() throws IOException {
    List<WanControlClient> clients = new ArrayList<>();
    for (ManagedProcess process : processes) {
      clients.add(createClient(process));
    }
    return clients;
  }

  /** Returns whether all links of {@code site} pass through this host's emulator. */
  boolean servesSite(String site) throws IOException {
    for (ManagedProcess process : processes) {
      for (WanConfig.Route route : WanConfig.read(process.getConfigFile()).routes()) {
        if (route.tunnel() == WanConfig.Tunnel.OUTBOUND) {
          return route.sourceSite().equals(site);
        }
      }
    }
    return !processes.isEmpty();
  }

  void startProcess(ManagedProcess process, boolean detached, Deadline deadline)
      throws IOException, InterruptedException {
    WanConfig config = WanConfig.read(process.getConfigFile());
    Ports.requireFree(List.of(config.controlPort()));
    for (WanConfig.Route route : config.routes()) {
      Ports.requireFree(InetAddress.getByName(route.listenHost()), route.listenPort());
    }
    Process started =
        process.start(
            JvmOptions.createForEmulator(process), directory.getClassPathArgumentFile(), detached);
    WanControlClient client = createClient(process);
    if (!deadline.waitUntil(
        () -> {
          process.requireAlive(started);
          return isAnswering(client);
        })) {
      throw process.createFailure("does not answer at its control port");
    }
  }

  private static WanControlClient createClient(ManagedProcess process) throws IOException {
    WanConfig config = WanConfig.read(process.getConfigFile());
    return new WanControlClient(config.controlPort(), config.controlToken());
  }

  @Override
  public @Nullable Usage takeUsage() {
    try {
      List<DelayError> errors = new ArrayList<>();
      for (WanControlClient client : createClients()) {
        errors.add(client.takeDelayError());
      }
      if (errors.isEmpty()) {
        return null;
      }
      DelayError error = Collections.max(errors, Comparator.comparingDouble(DelayError::p99Ms));
      double seconds = (System.nanoTime() - lastProbeNanos) / 1e9;
      double addedCpuSeconds =
          processes.stream().mapToDouble(process -> ProcessCpu.readSeconds(process.readPid())).sum()
              - lastCpuSeconds;
      lastProbeNanos = System.nanoTime();
      lastCpuSeconds += addedCpuSeconds;
      return new Usage(
          addedCpuSeconds / seconds,
          errors.stream().mapToDouble(DelayError::deliveryCount).sum() / seconds,
          error.p50Ms(),
          error.p99Ms(),
          error.p999Ms());
    } catch (IOException _) {
      return null;
    }
  }

  private static boolean isAnswering(WanControlClient client) {
    try {
      client.getStatus();
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
