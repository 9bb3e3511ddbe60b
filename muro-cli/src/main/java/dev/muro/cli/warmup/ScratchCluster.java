package dev.muro.cli.warmup;

import dev.muro.common.NodeId;
import dev.muro.net.netty.ClusterCertificates;
import dev.muro.net.netty.TlsFiles;
import dev.muro.net.operator.OperatorSession;
import dev.muro.server.MuroNode;
import dev.muro.server.NodeConfig;
import dev.muro.server.membership.ClusterCreation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster in this process, on loopback ports, with its own certificates and password. It shares
 * only its code with the process's real node.
 */
public final class ScratchCluster implements AutoCloseable {
  /** The site of each node. The first has two, so that one of them reads through the other. */
  static final List<String> SITES = List.of("a", "a", "b", "c");

  private static final String HOST = "127.0.0.1";
  private static final String NAME = "warmup";

  private final List<NodeConfig> configs = new ArrayList<>();
  private final List<MuroNode> nodes = new ArrayList<>();
  private final String password = UUID.randomUUID().toString();
  private volatile @Nullable Throwable fatalError;

  /** Creates and starts the nodes in {@code directory}. Close this cluster even if that fails. */
  public void startNodes(Path directory) throws IOException {
    Files.createDirectories(directory);
    Iterator<Integer> ports = findFreePorts(3 * SITES.size()).iterator();
    List<NodeConfig.Member> members =
        IntStream.range(0, SITES.size())
            .mapToObj(
                index ->
                    new NodeConfig.Member(NAME + "-" + index, SITES.get(index), HOST, ports.next()))
            .toList();
    Path tlsDirectory = directory.resolve("tls");
    ClusterCertificates.generate(
        tlsDirectory, IntStream.range(0, SITES.size()).mapToObj(NodeId::new).toList());
    for (NodeConfig.Member member : members) {
      TlsFiles tls = TlsFiles.resolve(tlsDirectory, new NodeId(configs.size()));
      configs.add(
          new NodeConfig(
              member.name(),
              directory.resolve(member.name()).toString(),
              HOST,
              ports.next(),
              ports.next(),
              member.port(),
              members,
              new NodeConfig.Tls(
                  tls.caCertificate().toString(),
                  tls.certificate().toString(),
                  tls.privateKey().toString()),
              NAME,
              NAME,
              password));
      nodes.add(MuroNode.openScratch(configs.getLast(), failure -> fatalError = failure));
    }
    new ClusterCreation(new OperatorSession(configs.getFirst().mapAddresses(), password))
        .initializeCluster();
    for (MuroNode node : nodes) {
      node.start();
    }
  }

  public Connection openConnection(int nodeIndex) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/%s?socketTimeout=20"
            .formatted(HOST, configs.get(nodeIndex).sqlPort(), NAME),
        NAME,
        password);
  }

  /** Fails if a node has met an error that would have ended its process. */
  void checkHealth() throws IOException {
    if (fatalError != null) {
      throw new IOException("a node of the scratch cluster has failed", fatalError);
    }
  }

  private static List<Integer> findFreePorts(int count) throws IOException {
    Set<Integer> ports = new LinkedHashSet<>();
    while (ports.size() < count) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
        ports.add(socket.getLocalPort());
      }
    }
    return List.copyOf(ports);
  }

  @Override
  public void close() {
    nodes.forEach(MuroNode::close);
  }
}
