package dev.muro.bench.outage;

import java.io.IOException;
import java.util.function.Consumer;

/**
 * Takes a site or a node out of service and returns it. Whoever manages the cluster supplies it.
 */
public interface FaultInjector {
  /** Returns whether the processes that the fault acts on run on this machine. */
  boolean supportsFault(FaultKind kind, String target);

  void beginFault(FaultKind kind, String target) throws IOException, InterruptedException;

  void endFault(FaultKind kind, String target) throws IOException, InterruptedException;

  /** Restarts the nodes of this machine in turn, as {@code muro cluster upgrade} does. */
  void restartNodes(Consumer<String> progressListener) throws IOException, InterruptedException;
}
