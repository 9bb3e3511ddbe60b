package dev.muro.server;

import dev.muro.common.NodeId;
import dev.muro.net.netty.ClusterCertificates;
import dev.muro.net.netty.TlsFiles;
import dev.muro.net.operator.OperatorSession;
import dev.muro.server.differential.SqlClient;
import dev.muro.server.membership.ClusterCreation;
import dev.muro.testing.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Real nodes in this process, one per site, on loopback ports. */
final class TestCluster implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final List<String> siteNames;
  private final int[] ports;
  private final MuroNode[] nodes;
  private String password = "secret";
  private String verifier = PasswordVerifier.createVerifier(password);

  TestCluster(Path directory, int nodeCount) throws Exception {
    this(directory, generateSiteNames(nodeCount));
  }

  /** Starts one node for each of {@code siteNames}, which may repeat. */
  TestCluster(Path directory, List<String> siteNames) throws Exception {
    this(directory, siteNames, findFreePorts(3 * siteNames.size()));
    openNodes();
    new ClusterCreation(openSession()).initializeCluster();
    startOpenNodes();
  }

  TestCluster(Path directory, int[] ports) throws IOException {
    this(directory, generateSiteNames(ports.length / 3), ports);
  }

  /** Creates new credentials, and starts no node. {@code ports} has three for each node. */
  TestCluster(Path directory, List<String> siteNames, int[] ports) throws IOException {
    int nodeCount = siteNames.size();
    this.siteNames = siteNames;
    this.directory = directory;
    this.ports = ports;
    this.nodes = new MuroNode[nodeCount];
    ClusterCertificates.generate(
        directory.resolve("tls"), IntStream.range(0, nodeCount).mapToObj(NodeId::new).toList());
  }

  private static List<String> generateSiteNames(int siteCount) {
    return IntStream.range(0, siteCount).mapToObj(index -> "s" + index).toList();
  }

  /** Starts a cluster whose upgrade from the protocol {@code activeVersion} is not finalized. */
  static TestCluster createAtVersion(Path directory, int nodeCount, int activeVersion)
      throws Exception {
    TestCluster cluster = new TestCluster(directory, findFreePorts(3 * nodeCount));
    cluster.openNodes();
    new ClusterCreation(cluster.openSession(), activeVersion).initializeCluster();
    cluster.startOpenNodes();
    return cluster;
  }

  static TestCluster upgradeRelease(Path directory, int nodeCount) throws Exception {
    return upgradeRelease(directory, generateSiteNames(nodeCount));
  }

  /** Starts nodes on the data that an earlier release has left in {@code directory}. */
  static TestCluster upgradeRelease(Path directory, List<String> siteNames) throws Exception {
    TestCluster cluster =
        new TestCluster(directory, siteNames, findFreePorts(3 * siteNames.size()));
    cluster.openNodes();
    new ClusterCreation(cluster.openSession()).upgradeCluster(List.of());
    cluster.startOpenNodes();
    return cluster;
  }

  void openNodes() throws IOException {
    for (int index = 0; index < nodes.length; index++) {
      openNode(index, FatalErrorHandler::haltProcess);
    }
  }

  /** Lets a node answer operators, without starting its services. */
  MuroNode openNode(int index, Runnable restartProcess) throws IOException {
    nodes[index] = MuroNode.open(createConfig(index), restartProcess);
    return nodes[index];
  }

  void startOpenNodes() throws Exception {
    for (MuroNode node : nodes) {
      node.start();
    }
    awaitService(0);
  }

  OperatorSession openSession() {
    return new OperatorSession(createConfig(0).mapAddresses(), password);
  }

  /** Stops all nodes, then starts them from their disks. */
  void restart() throws Exception {
    close();
    openNodes();
    startOpenNodes();
  }

  void restartWithPassword(String newPassword) throws Exception {
    password = newPassword;
    verifier = PasswordVerifier.createVerifier(password);
    restart();
  }

  /** Restarts one node, without waiting for any group. */
  void restartNode(int nodeIndex) throws IOException {
    nodes[nodeIndex].close();
    startNode(nodeIndex, FatalErrorHandler::haltProcess);
  }

  MuroNode getNode(int nodeIndex) {
    return nodes[nodeIndex];
  }

  void stopNode(int index) {
    nodes[index].close();
  }

  void startNode(int index, Runnable restartProcess) throws IOException {
    openNode(index, restartProcess).start();
  }

  DataDirectory getDataDirectory(int index) {
    return new DataDirectory(directory.resolve("node" + index));
  }

  Connection connect(int nodeIndex) throws SQLException {
    return connectWithOptions(nodeIndex, "");
  }

  /** Connects with {@code options}, the query string of the driver's URL. */
  Connection connectWithOptions(int nodeIndex, String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + HOST + ":" + ports[3 * nodeIndex] + "/muro?" + options,
        "muro",
        password);
  }

  SqlClient connectClient(int nodeIndex) throws SQLException {
    return new SqlClient(ports[3 * nodeIndex], password);
  }

  int getSqlPort(int nodeIndex) {
    return ports[3 * nodeIndex];
  }

  int getHttpPort(int nodeIndex) {
    return ports[3 * nodeIndex + 1];
  }

  /** Runs each statement by itself, and returns the last one's rows with "|" between columns. */
  static List<String> executeSql(Connection connection, String... statements) throws SQLException {
    List<String> rows = new ArrayList<>();
    for (String sql : statements) {
      rows.clear();
      try (Statement statement = connection.createStatement()) {
        if (statement.execute(sql)) {
          ResultSet result = statement.getResultSet();
          while (result.next()) {
            List<String> values = new ArrayList<>();
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
              values.add(result.getString(column));
            }
            rows.add(String.join("|", values));
          }
        }
      }
    }
    return rows;
  }

  void awaitService(int nodeIndex) throws SQLException {
    executeWhenAvailable(
        nodeIndex, "CREATE TABLE IF NOT EXISTS probe (id int)", "DROP TABLE probe");
  }

  /** Repeats {@code statements} while they get 57P03. */
  void executeWhenAvailable(int nodeIndex, String... statements) throws SQLException {
    long deadlineNanos = System.nanoTime() + STARTUP_TIMEOUT.toNanos();
    while (true) {
      try (Connection connection = connect(nodeIndex)) {
        executeSql(connection, statements);
        return;
      } catch (SQLException e) {
        if (!e.getSQLState().equals("57P03") || System.nanoTime() > deadlineNanos) {
          throw e;
        }
      }
    }
  }

  NodeConfig createConfig(int index) {
    List<NodeConfig.Member> members =
        IntStream.range(0, nodes.length)
            .mapToObj(
                n ->
                    new NodeConfig.Member(
                        siteNames.get(n)
                            + "-"
                            + Collections.frequency(siteNames.subList(0, n + 1), siteNames.get(n)),
                        siteNames.get(n),
                        HOST,
                        ports[3 * n + 2]))
            .toList();
    TlsFiles tls = TlsFiles.resolve(directory.resolve("tls"), new NodeId(index));
    return new NodeConfig(
        members.get(index).name(),
        directory.resolve("node" + index).toString(),
        HOST,
        ports[3 * index],
        ports[3 * index + 1],
        ports[3 * index + 2],
        members,
        new NodeConfig.Tls(
            tls.caCertificate().toString(),
            tls.certificate().toString(),
            tls.privateKey().toString()),
        "muro",
        "muro",
        verifier);
  }

  static int[] findFreePorts(int count) {
    return TestPorts.findFreePorts(count);
  }

  @Override
  public void close() {
    Arrays.stream(nodes).filter(Objects::nonNull).forEach(MuroNode::close);
  }
}
