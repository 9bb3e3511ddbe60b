package dev.muro.server;

import dev.muro.common.ClusterTopology;
import dev.muro.common.CorruptDataException;
import dev.muro.common.DiskFullException;
import dev.muro.server.membership.NodeTermination;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a process whose memory no longer agrees with its files, or whose files are corrupt. */
final class FatalErrorHandler implements NodeTermination {
  private static final Logger LOG = LoggerFactory.getLogger(FatalErrorHandler.class);
  private static final int FATAL_ERROR_EXIT_CODE = 70;

  private final DataDirectory directory;
  private final boolean hasConfiguredPeers;
  private final Runnable restartProcess;
  private volatile @Nullable ClusterTopology topology;

  FatalErrorHandler(DataDirectory directory, boolean hasConfiguredPeers, Runnable restartProcess) {
    this.directory = directory;
    this.hasConfiguredPeers = hasConfiguredPeers;
    this.restartProcess = restartProcess;
  }

  void attachTopology(ClusterTopology newTopology) {
    topology = newTopology;
  }

  /**
   * Returns whether another member may have this node's data. The configuration also lists removed
   * ones.
   */
  private boolean hasPeers() {
    ClusterTopology current = topology;
    return hasConfiguredPeers && (current == null || current.getNodeIds().size() > 1);
  }

  /** A broken invariant must not go on to write. The log makes the restart safe. */
  void handleFatalError(Throwable failure) {
    if (!restartIfRepairable(failure)) {
      LOG.error("fatal error on the node loop", failure);
      haltProcess();
    }
  }

  /** Restarts the process if the next start may repair {@code failure}; otherwise returns false. */
  synchronized boolean restartIfRepairable(Throwable failure) {
    if (hasPeers() && CorruptDataException.isCauseOf(failure)) {
      LOG.error("the data is corrupt; the node restarts", failure);
      try {
        directory.markDamaged(failure.toString());
      } catch (IOException e) {
        LOG.error("cannot mark {} as damaged", directory.root(), e);
        return false;
      }
    } else if (DiskFullException.isCauseOf(failure)) {
      LOG.error("the disk is full; the node restarts to reopen its store", failure);
    } else {
      return false;
    }
    restartNode();
    return true;
  }

  /** Restarts the process, which then moves the data aside and starts empty. */
  @Override
  public synchronized void quarantineData(String reason) throws IOException {
    LOG.error("the node restarts to replace its data: {}", reason);
    directory.markCorrupt(reason);
    restartNode();
  }

  /** Restarts the process, which then exits with an error, like every later one. */
  @Override
  public synchronized void retireNode() throws IOException {
    LOG.error("the node stops, because it was removed from its cluster");
    directory.markRemoved();
    restartNode();
  }

  void restartNode() {
    AsyncLogStream.drainStandardError();
    restartProcess.run();
  }

  static void haltProcess() {
    try {
      AsyncLogStream.drainStandardError();
    } finally {
      Runtime.getRuntime().halt(FATAL_ERROR_EXIT_CODE);
    }
  }
}
