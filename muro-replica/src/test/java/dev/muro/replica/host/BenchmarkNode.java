package dev.muro.replica.host;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.GroupId;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.resource.ResourceControls;
import dev.muro.net.PeerGrid;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.netty.FileDisk;
import dev.muro.net.netty.NettyEventLoop;
import dev.muro.net.netty.NettyTransport;
import dev.muro.net.netty.PeerListener;
import dev.muro.net.netty.SystemClock;
import dev.muro.net.netty.TlsFiles;
import dev.muro.net.operator.OperatorService;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.ReplicaStateMachine;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.rocks.RocksStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** A node of {@link MigrationBenchmark}, with real sockets, a real log and RocksDB. */
record BenchmarkNode(
    NodeId id,
    NettyEventLoop loop,
    NettyTransport transport,
    RocksStore store,
    ReplicaManager manager,
    Rpc<NodeId, NodeId> echo) {

  static BenchmarkNode start(Path directory, ClusterTopology topology, NodeId id)
      throws IOException {
    NettyEventLoop loop =
        new NettyEventLoop(
            id.toString(),
            error -> {
              error.printStackTrace();
              Runtime.getRuntime().halt(1);
            });
    NettyTransport transport =
        new NettyTransport(
            new PeerListener(
                loop,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                TlsFiles.resolve(directory, id),
                new OperatorService("secret", Runnable::run)),
            new PeerGrid(
                new ClusterTopology(
                    Membership.createInitial(
                        1, NettyTransport.VERSIONS.max(), topology.getNodes())),
                id),
            new NodeAddress(id.toString(), 1));
    FileDisk disk = new FileDisk(directory.resolve(id + "-log"));
    Environment environment =
        new Environment(
            id,
            new SystemClock(),
            loop,
            disk,
            new SplittableRandom(),
            ResourceControls.createUnlimited());
    RocksStore store = RocksStore.open(directory.resolve(id + "-store"));
    ReplicaManager manager =
        CompletableFuture.supplyAsync(
                () -> {
                  ReplicaManager created =
                      new ReplicaManager(environment, topology, transport, store);
                  created.start(_ -> new PutStateMachine());
                  return created;
                },
                loop)
            .join();
    Codec<NodeId> codec = Codec.of(NodeId.class);
    Rpc<NodeId, NodeId> echo = new Rpc<>(environment, transport, Service.STATUS, codec, codec);
    echo.serve((_, request) -> CompletableFuture.completedFuture(request));
    return new BenchmarkNode(id, loop, transport, store, manager, echo);
  }

  /** A command is a timestamp followed by keys and values. */
  private static final class PutStateMachine implements ReplicaStateMachine {
    @Override
    public void apply(long index, Bytes command, WriteBatch batch) {
      BytesReader reader = new BytesReader(command);
      long timestamp = reader.readLong();
      while (reader.hasRemaining()) {
        Mvcc.put(batch, reader.readBytes(), timestamp, reader.readBytes());
      }
    }

    @Override
    public CompletableFuture<Void> drainForSplit(List<Span> movedSpans) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void onApplied(long index) {}

    @Override
    public void onLeadershipGained(long term) {}

    @Override
    public void onLeadershipLost() {}

    @Override
    public void onDescriptorChanged(GroupDescriptor previous, GroupDescriptor current) {}

    @Override
    public void endSplitDrain() {}

    @Override
    public long getHandoffTimestamp() {
      return 0;
    }

    @Override
    public void applyMerge(GroupId sourceId, long handoffTimestamp, WriteBatch batch) {}

    @Override
    public void applySplit(GroupDescriptor newGroup, WriteBatch batch) {}

    @Override
    public void close() {}
  }
}
