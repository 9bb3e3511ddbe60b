package dev.muro.replica;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.storage.RangeExport;
import dev.muro.storage.RangeImport;
import java.util.concurrent.CompletableFuture;

/**
 * Ships the sorted files of an export to another node. It shares the protocol, the pacer, the disk
 * budget and the limit of incoming transfers with snapshots. Confined to the node loop.
 */
public interface FileTransfer {
  /** Takes the files of one kind of transfer. */
  @FunctionalInterface
  interface Receiver {
    /**
     * Reads or commits {@code files}, which are durable and match the sender's manifest. They are
     * deleted on return. It runs off the node loop, has 20 s, and can get the same files again.
     */
    void acceptFiles(Bytes header, RangeImport files);
  }

  void registerReceiver(String kind, Receiver receiver);

  /**
   * Sends and closes {@code export}. A call with the {@code kind} and {@code header} of an
   * interrupted one resumes it.
   *
   * @param sizeBytes the estimate that {@code destination} reserves on its disk
   * @return whether the receiver has accepted the files; after false, that is unknown
   */
  CompletableFuture<Boolean> sendFiles(
      NodeId destination, String kind, Bytes header, RangeExport export, long sizeBytes);
}
