package dev.muro.txn.gateway;

import dev.muro.common.ClusterFeature;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.RoundReader;
import dev.muro.txn.protocol.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fresh snapshot whose rounds are all direct reads at this node. It never waits, and pins no
 * versions, since a direct read takes only the newest ones.
 */
final class DirectSnapshot implements RoundReader {
  private final GatewayContext gateway;
  private final long schemaVersion;
  private @Nullable SampleRecorder recorder;

  /** 0 until the first round has picked it. */
  private long timestamp;

  DirectSnapshot(GatewayContext gateway, long schemaVersion) {
    this.gateway = gateway;
    this.schemaVersion = schemaVersion;
  }

  @Override
  public @Nullable List<ReadResult> readRound(List<ReadRequest> requests) {
    Response.SnapshotRows rows =
        gateway.node().getDirectReader().tryReadLocally(requests, schemaVersion, timestamp);
    if (rows == null) {
      return null;
    }
    timestamp = rows.timestamp();
    if (recorder == null) {
      recorder = new SampleRecorder(gateway.observer(), false);
    }
    recorder.recordRound(requests, rows.results());
    return rows.results();
  }

  @Override
  public boolean servesTails() {
    return gateway.node().isActive(ClusterFeature.TAILS);
  }

  @Override
  public void finishStatement() {
    if (recorder != null && recorder.isSampled()) {
      gateway.registry().addFinishedSample(recorder);
    }
  }
}
