package dev.muro.txn.server.read;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.DiskFile;
import dev.muro.common.Environment;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.WorkClass;
import dev.muro.replica.GroupDescriptor;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.GroupServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the proofs of the replicas' age across a restart, for stale reads at a site that is cut
 * off. Each proof is dated by the uptime of this machine and of its neighbors in the site. If all
 * of them have rebooted since, the age is unknown. The wall clock can only raise the age, for a
 * suspension that the uptime has missed.
 */
public final class FreshnessArchive {
  private static final Logger LOG = LoggerFactory.getLogger(FreshnessArchive.class);
  private static final String FILE_NAME = "freshness";
  private static final String TEMPORARY_FILE_NAME = "freshness.tmp";
  private static final int MAX_CLOCK_COUNT = 3;
  private static final int TICKS_PER_WRITE = 7;

  /**
   * The uptime of {@code machine} had reached {@code uptime} by the writer's {@code localNanos}.
   */
  record Anchor(NodeId machine, Response.Uptime uptime, long localNanos) {}

  /** A sample of the keys that {@code group} owned at {@code generation}. */
  record Proof(
      GroupId group, long generation, int mergedGroupCount, LocalCopy.FreshnessSample sample) {}

  /**
   * The writer's wall clock was {@code wallOffsetNanos} ahead of its monotonic one; 0 if unknown.
   */
  record Content(List<Anchor> anchors, List<Proof> proofs, @AddedField long wallOffsetNanos) {}

  private static final Codec<Content> CODEC = Codec.ofStored(Content.class);

  private final NodeServices node;
  private final Environment environment;
  private final Map<GroupId, GroupServer> servers;

  private final Map<NodeId, Anchor> anchors = new LinkedHashMap<>();

  /** What the previous process wrote, until it is dated or newer proofs replace it. */
  private @Nullable Content inherited;

  private long tickCount;
  private boolean writing;

  /** Reads the file, and so blocks. {@code servers} is a live view. */
  public FreshnessArchive(
      NodeServices node, Environment environment, Map<GroupId, GroupServer> servers) {
    this.node = node;
    this.environment = environment;
    this.servers = servers;
    inherited = readFile();
  }

  /** Returns this node and the next ones of its site. */
  private List<NodeId> listClockNodes() {
    List<NodeId> siteNodes = new ArrayList<>(node.listSiteNodes());
    Collections.rotate(siteNodes, -siteNodes.indexOf(node.getSelf()));
    return siteNodes.stream().limit(MAX_CLOCK_COUNT).toList();
  }

  public void runTick() {
    long phase = tickCount++ % TICKS_PER_WRITE;
    if (phase == 0 || inherited != null) {
      listClockNodes().forEach(this::readUptime);
    }
    if (phase == TICKS_PER_WRITE - 1 && !writing) {
      saveProofs();
    }
  }

  private void readUptime(NodeId machine) {
    long sentNanos = node.getMonotonicNanos();
    node.sendRequest(
        machine,
        new Request.GetUptime(),
        response -> {
          if (response instanceof Response.Uptime uptime) {
            anchors.put(machine, new Anchor(machine, uptime, node.getMonotonicNanos()));
            restoreProofs(machine, uptime, sentNanos);
          }
        });
  }

  private void restoreProofs(NodeId machine, Response.Uptime uptime, long sentNanos) {
    Content content = inherited;
    if (content == null) {
      return;
    }
    for (Anchor anchor : content.anchors()) {
      long elapsedNanos = uptime.nanos() - anchor.uptime().nanos();
      if (anchor.machine().equals(machine)
          && anchor.uptime().bootId() == uptime.bootId()
          && elapsedNanos >= 0) {
        inherited = null;
        // Both round trips count toward the age.
        long uptimeShiftNanos = sentNanos - elapsedNanos - anchor.localNanos();
        long shiftNanos =
            content.wallOffsetNanos() == 0
                ? uptimeShiftNanos
                : Math.min(uptimeShiftNanos, content.wallOffsetNanos() - getWallOffsetNanos());
        content.proofs().forEach(proof -> restoreProof(proof, shiftNanos));
      }
    }
  }

  private long getWallOffsetNanos() {
    return node.getWallNanos() - node.getMonotonicNanos();
  }

  private void restoreProof(Proof proof, long shiftNanos) {
    GroupServer server = servers.get(proof.group());
    if (server == null) {
      return;
    }
    GroupDescriptor descriptor = server.getContext().replica().getDescriptor();
    // Otherwise the replica may own keys that the proof does not cover.
    if (descriptor.generation() >= proof.generation()
        && descriptor.mergedGroups().size() == proof.mergedGroupCount()) {
      server.getCopy().restoreSample(proof.sample().shiftSentNanos(shiftNanos));
    }
  }

  private void saveProofs() {
    List<Proof> proofs = new ArrayList<>();
    servers.forEach(
        (group, server) -> {
          LocalCopy.FreshnessSample sample = server.getCopy().chooseSampleToSave();
          GroupDescriptor descriptor = server.getContext().replica().getDescriptor();
          if (sample != null) {
            proofs.add(
                new Proof(
                    group, descriptor.generation(), descriptor.mergedGroups().size(), sample));
          }
        });
    if (proofs.isEmpty()) {
      return;
    }
    inherited = null;
    writing = true;
    Content content = new Content(List.copyOf(anchors.values()), proofs, getWallOffsetNanos());
    // A failure, as on a full disk, leaves the previous file, whose proofs are older but true.
    environment
        .loop()
        .onComplete(
            environment
                .loop()
                .offload(
                    WorkClass.BACKGROUND,
                    () -> {
                      writeFile(content);
                      return null;
                    }),
            (_, _) -> writing = false);
  }

  private void writeFile(Content content) throws IOException {
    byte[] encoded = CODEC.encode(content).unwrap();
    try (DiskFile file = environment.disk().open(TEMPORARY_FILE_NAME)) {
      file.truncate(0);
      file.write(
          0,
          ByteBuffer.allocate(Integer.BYTES + encoded.length)
              .putInt(computeChecksum(encoded))
              .put(encoded)
              .flip());
      file.sync();
    }
    environment.disk().rename(TEMPORARY_FILE_NAME, FILE_NAME);
  }

  private @Nullable Content readFile() {
    try (DiskFile file = environment.disk().open(FILE_NAME)) {
      if (file.size() <= Integer.BYTES) {
        return null;
      }
      ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.read(0, buffer);
      byte[] encoded = Arrays.copyOfRange(buffer.array(), Integer.BYTES, buffer.capacity());
      return buffer.getInt(0) == computeChecksum(encoded)
          ? CODEC.decode(Bytes.wrap(encoded))
          : null;
    } catch (IOException e) {
      LOG.warn("cannot read file {}: {}", FILE_NAME, e.getMessage());
      return null;
    }
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
