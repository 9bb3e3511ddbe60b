package dev.muro.cli.cluster;

import dev.muro.bench.report.EmulatorProbe;
import dev.muro.wan.DelayError;
import dev.muro.wan.WanConfig;
import dev.muro.wan.WanControlClient;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The link emulator of a local directory. */
final class EmulatorProcess implements EmulatorProbe {
  private final ClusterDirectory directory;
  private final ManagedProcess process;
  private long lastProbeNanos = System.nanoTime();
  private double lastCpuSeconds;

  EmulatorProcess(ClusterDirectory directory) {
    this.directory = directory;
    process = directory.getEmulatorProcess();
  }

  /** Starts the process, and returns when all its routes are bound. */
  void start(boolean detached, Deadline deadline) throws IOException, InterruptedException {
    WanConfig config = WanConfig.read(process.getConfigFile());
    Ports.requireFree(List.of(config.controlPort()));
    Ports.requireFree(config.routes().stream().map(WanConfig.Route::listenPort).toList());
    Process started =
        process.start(
            JvmOptions.createForEmulator(), directory.getClassPathArgumentFile(), detached);
    WanControlClient client = createClient();
    if (!deadline.waitUntil(
        () -> {
          process.requireAlive(started);
          return isAnswering(client);
        })) {
      throw process.createFailure("does not answer at its control port");
    }
  }

  WanControlClient createClient() throws IOException {
    WanConfig config = WanConfig.read(process.getConfigFile());
    return new WanControlClient(config.controlPort(), config.controlToken());
  }

  @Override
  public @Nullable Usage takeUsage() {
    try {
      DelayError error = createClient().takeDelayError();
      double seconds = (System.nanoTime() - lastProbeNanos) / 1e9;
      double addedCpuSeconds = ProcessCpu.readSeconds(process.readPid()) - lastCpuSeconds;
      lastProbeNanos = System.nanoTime();
      lastCpuSeconds += addedCpuSeconds;
      return new Usage(
          addedCpuSeconds / seconds,
          error.deliveryCount() / seconds,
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
