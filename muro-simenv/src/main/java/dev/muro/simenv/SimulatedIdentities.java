package dev.muro.simenv;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Disk;
import dev.muro.common.DiskFile;
import dev.muro.common.MemberState;
import dev.muro.common.Membership;
import dev.muro.common.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The cluster to which each node's disk belongs. It stands for the stored identity and the
 * handshake of real nodes. A disk with data and without an identity belongs to the simulation's
 * first cluster.
 */
public final class SimulatedIdentities {
  private record Identity(Membership membership, boolean frozen) {}

  private static final Codec<Identity> CODEC = Codec.of(Identity.class);
  private static final String FILE_NAME = "identity";

  private final Simulation simulation;
  private final List<Membership> successors = new ArrayList<>();

  public SimulatedIdentities(Simulation simulation) {
    this.simulation = simulation;
  }

  /**
   * Returns the topology with which {@code node}, which is not frozen, starts. If its cluster has a
   * successor that has kept it as a member, it joins that one with an empty disk.
   */
  public ClusterTopology admitNode(NodeId node) {
    Membership stored = getMembership(node);
    for (Membership successor : successors.reversed()) {
      if (successor.predecessorIds().contains(stored.clusterId())
          && successor.getMember(node).state() != MemberState.REMOVED) {
        simulation.getNode(node).wipe();
        adoptMembership(node, successor);
        stored = successor;
      }
    }
    if (stored.predecessorIds().isEmpty()) {
      return simulation.getTopology();
    }
    simulation.getNetwork().setClusterId(node, stored.clusterId());
    return new ClusterTopology(stored);
  }

  /** Returns whether the latest recovery has removed {@code node}. */
  public boolean isLost(NodeId node) {
    return !successors.isEmpty()
        && successors.getLast().getMember(node).state() == MemberState.REMOVED;
  }

  public Membership getMembership(NodeId node) {
    return readIdentity(node).membership();
  }

  public boolean isFrozen(NodeId node) {
    return readIdentity(node).frozen();
  }

  public void freezeNode(NodeId node) {
    writeIdentity(node, new Identity(getMembership(node), true));
  }

  public void adoptMembership(NodeId node, Membership membership) {
    writeIdentity(node, new Identity(membership, false));
    if (!successors.contains(membership)) {
      successors.add(membership);
    }
  }

  private Identity readIdentity(NodeId node) {
    SimulatedDisk disk = simulation.getNode(node).getDisk();
    if (!disk.list().contains(FILE_NAME)) {
      return new Identity(simulation.getTopology().getMembership(), false);
    }
    try (DiskFile file = disk.open(FILE_NAME)) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.read(0, content);
      return CODEC.decode(Bytes.wrap(content.array()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeIdentity(NodeId node, Identity identity) {
    Disk disk = simulation.getNode(node).getDisk();
    try (DiskFile file = disk.open(FILE_NAME + ".new")) {
      file.truncate(0);
      file.write(0, ByteBuffer.wrap(CODEC.encode(identity).unwrap()));
      file.sync();
      disk.rename(FILE_NAME + ".new", FILE_NAME);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
