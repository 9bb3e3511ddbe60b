package dev.muro.replica.host.snapshot;

import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.common.NodeId;
import dev.muro.replica.FileTransfer;
import dev.muro.storage.RangeExport;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The transfers whose files are no replica. */
public final class FileTransferService implements FileTransfer {
  private final SnapshotSender sender;
  private final Map<String, Receiver> receivers = new HashMap<>();

  public FileTransferService(SnapshotSender sender) {
    this.sender = sender;
  }

  @Override
  public void registerReceiver(String kind, Receiver receiver) {
    Invariants.check(receivers.put(kind, receiver) == null, "kind %s has a receiver already", kind);
  }

  @Nullable Receiver findReceiver(String kind) {
    return receivers.get(kind);
  }

  @Override
  public CompletableFuture<Boolean> sendFiles(
      NodeId destination, String kind, Bytes header, RangeExport export, long sizeBytes) {
    return sender
        .createTransfer(export, "files of kind " + kind, destination, () -> true, _ -> {})
        .start(transferId -> new SnapshotProtocol.OfferFiles(transferId, kind, header, sizeBytes));
  }
}
