package dev.muro.cli.cluster;

import dev.muro.cli.cluster.ClusterDescription.Node;
import dev.muro.net.netty.ClusterCertificates;
import dev.muro.net.netty.TlsFiles;
import dev.muro.net.operator.OperatorSession;
import dev.muro.server.NodeConfig;
import dev.muro.server.membership.KeyReplacement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Replaces the key files of a node of a cluster directory, in steps that can be repeated. */
public final class LocalKeyFiles {
  private final ClusterDirectory directory;
  private final Node node;
  private final ManagedProcess process;
  private final TlsFiles installed;
  private final TlsFiles staged;

  public LocalKeyFiles(ClusterDirectory directory, String nodeName) throws IOException {
    this.directory = directory;
    node = directory.readDescription().resolveTarget(nodeName).getFirst();
    if (!node.name().equals(nodeName)) {
      throw new IOException(nodeName + " is a site; name one of its nodes, such as " + node.name());
    }
    process = directory.getNodeProcess(nodeName);
    installed = resolveFiles("");
    staged = resolveFiles(".new");
  }

  private TlsFiles resolveFiles(String suffix) throws IOException {
    NodeConfig.Tls tls = NodeConfig.read(process.getConfigFile()).tls();
    return new TlsFiles(
        process.directory().resolve(tls.authorityCertificate()),
        process.directory().resolve(tls.certificate() + suffix),
        process.directory().resolve(tls.privateKey() + suffix));
  }

  /**
   * Returns the certificate of a new key, or of the one that an interrupted command has recorded.
   * The key that a refused command has left may have leaked since.
   */
  public Path stageKey(OperatorSession session) throws IOException {
    if (!Files.exists(staged.certificate())
        || !KeyReplacement.isKeyRecorded(session, node.name(), staged.certificate())) {
      Files.deleteIfExists(staged.certificate());
      ClusterCertificates.generateSelfSigned(staged);
    }
    return staged.certificate();
  }

  /** Installs the staged key, and returns whether the node was running and is restarted. */
  public boolean installKey() throws IOException, InterruptedException {
    boolean isRunning = process.getState() != ProcessState.STOPPED;
    LocalCluster.stopProcesses(List.of(process));
    // The staged certificate goes last, so a repeated command finds it.
    if (Files.exists(staged.privateKey())) {
      Files.move(staged.privateKey(), installed.privateKey(), StandardCopyOption.ATOMIC_MOVE);
    }
    Files.move(staged.certificate(), installed.certificate(), StandardCopyOption.ATOMIC_MOVE);
    if (isRunning) {
      LocalCluster.open(directory).restartNodes(List.of(node));
    }
    return isRunning;
  }
}
