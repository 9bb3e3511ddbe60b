package dev.muro.server;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.common.SiteId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The JSON configuration file of one node. Keys are the snake-case names of the components, and all
 * are required.
 *
 * @param name this node's name, which must be in {@code nodes}
 * @param host the address on which the three ports listen
 * @param nodes every node of the cluster, in the same order on each node: the position is the
 *     node's identifier
 * @param bootstrap whether to create the initial replica groups; true only at a cluster's first
 *     start, so that a node with a lost disk never starts a second history
 */
public record NodeConfig(
    String name,
    String dataDirectory,
    String host,
    int sqlPort,
    int httpPort,
    int peerPort,
    List<Member> nodes,
    Tls tls,
    String database,
    String user,
    String password,
    boolean bootstrap) {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  /** A node of the cluster, and the address at which this node dials its peer port. */
  public record Member(String name, String site, String host, int port) {}

  /** The paths of the PEM files for mutual TLS between nodes. */
  public record Tls(String authorityCertificate, String certificate, String privateKey) {}

  public NodeConfig {
    nodes = List.copyOf(nodes);
    List<String> names = nodes.stream().map(Member::name).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException("name \"" + name + "\" is not in nodes " + names);
    }
    if (names.stream().distinct().count() != names.size()) {
      throw new IllegalArgumentException("nodes has a duplicate name: " + names);
    }
  }

  /** Reads and validates {@code file}. */
  public static NodeConfig read(Path file) throws IOException {
    try {
      return MAPPER.readValue(file.toFile(), NodeConfig.class);
    } catch (JsonProcessingException e) {
      throw new IOException("invalid configuration " + file + ": " + e.getOriginalMessage(), e);
    }
  }

  /** Returns the content of the configuration file. It contains the password. */
  public String toJson() throws IOException {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this);
  }

  public NodeConfig withoutBootstrap() {
    return new NodeConfig(
        name,
        dataDirectory,
        host,
        sqlPort,
        httpPort,
        peerPort,
        nodes,
        tls,
        database,
        user,
        password,
        false);
  }

  /** Numbers the nodes, and the sites in order of first appearance, from zero. */
  ClusterTopology createTopology() {
    List<String> sites = nodes.stream().map(Member::site).distinct().toList();
    return new ClusterTopology(
        IntStream.range(0, nodes.size())
            .mapToObj(
                index -> {
                  Member member = nodes.get(index);
                  SiteId site = new SiteId(sites.indexOf(member.site()));
                  return new NodeInfo(new NodeId(index), member.name(), site, member.site());
                })
            .toList());
  }

  NodeId resolveNodeId() {
    return new NodeId(nodes.stream().map(Member::name).toList().indexOf(name));
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return "NodeConfig[" + name + "]";
  }
}
