package dev.muro.server;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.common.SiteId;
import dev.muro.net.netty.CertifiedKey;
import dev.muro.net.netty.TlsFiles;
import dev.muro.net.operator.OperatorKey;
import dev.muro.pgwire.ClientTls;
import dev.muro.pgwire.PgServerConfig;
import dev.muro.server.http.HttpPort;
import dev.muro.server.tls.ServerCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The JSON configuration file of one node. Keys are the snake-case names of the components, and all
 * are required.
 *
 * @param name this node's name, which must be in {@code nodes}
 * @param host the address on which the three ports listen
 * @param nodes the addresses at which this node dials its peers. Its own entry is the address that
 *     it has in the member record. The founders list the same nodes in the same order, and the
 *     positions become their identifiers
 * @param password the cluster's password, or a {@link PasswordVerifier}
 */
@JsonIgnoreProperties("bootstrap") // The files of releases up to 0.4.0 have this key.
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
    String password) {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  /** A node of the cluster, and the address at which this node dials its peer port. */
  public record Member(String name, String site, String host, int port) {}

  /**
   * The paths of the PEM files for mutual TLS between nodes, and for clients.
   *
   * @param serverCertificate optional, like {@code serverPrivateKey}; empty if it is absent
   */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  public record Tls(
      String authorityCertificate,
      String certificate,
      String privateKey,
      String serverCertificate,
      String serverPrivateKey) {
    public Tls {
      if (serverCertificate.isEmpty() != serverPrivateKey.isEmpty()) {
        throw new IllegalArgumentException(
            "tls needs both server_certificate and server_private_key, or neither");
      }
    }

    public Tls(String authorityCertificate, String certificate, String privateKey) {
      this(authorityCertificate, certificate, privateKey, "", "");
    }

    /** Returns the files whose certificate clients see. */
    TlsFiles toServerFiles() {
      return serverCertificate.isEmpty()
          ? toFiles()
          : new Tls(authorityCertificate, serverCertificate, serverPrivateKey).toFiles();
    }

    public TlsFiles toFiles() {
      return new TlsFiles(Path.of(authorityCertificate), Path.of(certificate), Path.of(privateKey));
    }
  }

  public NodeConfig {
    nodes = List.copyOf(nodes);
    if (OperatorKey.isVerifier(password)) {
      var _ = PasswordVerifier.parseLoginVerifier(password);
    }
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
      ObjectNode tree = MAPPER.readValue(file.toFile(), ObjectNode.class);
      if (tree.path("tls") instanceof ObjectNode tls) {
        tls.putIfAbsent("server_certificate", tls.textNode(""));
        tls.putIfAbsent("server_private_key", tls.textNode(""));
      }
      return MAPPER.treeToValue(tree, NodeConfig.class);
    } catch (JsonProcessingException e) {
      throw new IOException("invalid configuration " + file + ": " + e.getOriginalMessage(), e);
    }
  }

  /** Returns the content of the configuration file. It contains the password. */
  public String toJson() throws IOException {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this);
  }

  /** Returns this configuration with {@code addedNodes} at the end of {@code nodes}. */
  public NodeConfig withAddedNodes(List<Member> addedNodes) {
    return new NodeConfig(
        name,
        dataDirectory,
        host,
        sqlPort,
        httpPort,
        peerPort,
        Stream.concat(nodes.stream(), addedNodes.stream()).toList(),
        tls,
        database,
        user,
        password);
  }

  /**
   * Returns this configuration with a verifier instead of the password, if all nodes of {@code
   * membership} accept that.
   */
  public NodeConfig withVerifier(Membership membership) {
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
        PasswordVerifier.createVerifier(password));
  }

  /** Returns the address in this node's own entry of {@code nodes}. */
  public NodeAddress resolveOwnAddress() {
    return requireNonNull(mapAddresses().get(name));
  }

  /** Returns the addresses of {@code nodes} by name. */
  public Map<String, NodeAddress> mapAddresses() {
    Map<String, NodeAddress> addresses = new LinkedHashMap<>();
    nodes.forEach(node -> addresses.put(node.name(), new NodeAddress(node.host(), node.port())));
    return addresses;
  }

  /** Numbers the nodes, and the sites in order of first appearance, from zero. */
  public List<NodeInfo> listFounders() {
    List<String> sites = nodes.stream().map(Member::site).distinct().toList();
    return IntStream.range(0, nodes.size())
        .mapToObj(
            index -> {
              Member member = nodes.get(index);
              SiteId site = new SiteId(sites.indexOf(member.site()));
              return new NodeInfo(new NodeId(index), member.name(), site, member.site());
            })
        .toList();
  }

  HttpPort createHttpPort(ServerCredentials credentials) throws IOException {
    return new HttpPort(
        new InetSocketAddress(host, httpPort),
        tls.serverCertificate().isEmpty() ? null : credentials.createHttpContext());
  }

  PgServerConfig createSqlPortConfig(ServerCredentials credentials) {
    return PgServerConfig.of(
        new InetSocketAddress(host, sqlPort),
        database,
        user,
        PasswordVerifier.formatLoginSecret(this),
        ClientTls.requireOffLoopback(
            credentials::createSqlPortEngine, CertifiedKey::releaseEngine));
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return "NodeConfig[" + name + "]";
  }
}
