package dev.muro.bench.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * The content of cluster.json: how clients reach the nodes, and the links between the sites.
 *
 * @param sites the first one is the head office
 * @param links one entry per pair of sites, in either direction
 */
public record ClusterFile(
    List<Site> sites, List<Link> links, String database, String user, String password) {
  /** The file's name in a cluster's directory. */
  public static final String FILE_NAME = "cluster.json";

  private static final int CONNECT_TIMEOUT_SECONDS = 2;
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** A site and its nodes. */
  public record Site(String name, List<Node> nodes) {
    public Site {
      if (nodes == null || nodes.isEmpty()) {
        throw new IllegalArgumentException("site " + name + " has no nodes");
      }
      nodes = List.copyOf(nodes);
    }
  }

  /** A node. {@code pid} and {@code dataDirectory} are null if it is not a local process. */
  public record Node(
      String name,
      String host,
      int sqlPort,
      int httpPort,
      @Nullable Long pid,
      @Nullable String dataDirectory) {
    public Node {
      Objects.requireNonNull(name, "a node has no name");
      Objects.requireNonNull(host, "a node has no host");
    }

    /** Prepares a request for {@code path} at the node's HTTP port. */
    public HttpURLConnection createHttpRequest(String path, Duration timeout) throws IOException {
      try {
        HttpURLConnection request =
            (HttpURLConnection)
                new URI("http", null, host, httpPort, path, null, null).toURL().openConnection();
        request.setConnectTimeout((int) timeout.toMillis());
        request.setReadTimeout((int) timeout.toMillis());
        return request;
      } catch (URISyntaxException e) {
        throw new IOException("host " + host + " is not valid in a URL", e);
      }
    }
  }

  /** The round trip between two sites, and the rate in each direction. */
  public record Link(String from, String to, int rttMs, @JsonProperty("mbit_s") int mbitPerSecond) {
    boolean connects(String site, String otherSite) {
      return (site.equals(from) && otherSite.equals(to))
          || (site.equals(to) && otherSite.equals(from));
    }
  }

  public ClusterFile {
    if (sites == null || sites.isEmpty()) {
      throw new IllegalArgumentException("the cluster has no sites");
    }
    sites = List.copyOf(sites);
    links = links == null ? List.of() : List.copyOf(links);
  }

  public static ClusterFile read(Path path) throws IOException {
    return MAPPER.readValue(path.toFile(), ClusterFile.class);
  }

  /** Replaces the file atomically. Its mode is 0600, as that of every temporary file. */
  public void write(Path path) throws IOException {
    Path temporaryPath = Files.createTempFile(path.toAbsolutePath().getParent(), FILE_NAME, ".tmp");
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(temporaryPath.toFile(), this);
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
  }

  public List<Node> listNodes() {
    return sites.stream().flatMap(site -> site.nodes().stream()).toList();
  }

  /** Returns the round trip between two sites; 0 within a site, or if no link is listed. */
  public int getRttMillis(int siteIndex, int otherSiteIndex) {
    String site = sites.get(siteIndex).name();
    String otherSite = sites.get(otherSiteIndex).name();
    return links.stream()
        .filter(link -> link.connects(site, otherSite))
        .mapToInt(Link::rttMs)
        .findFirst()
        .orElse(0);
  }

  /** Returns the round trip to the nearest other site but {@code excludedSiteIndex}, or 0. */
  public int getNearestRttMillis(int siteIndex, int excludedSiteIndex) {
    return IntStream.range(0, sites.size())
        .filter(other -> other != siteIndex && other != excludedSiteIndex)
        .map(other -> getRttMillis(siteIndex, other))
        .min()
        .orElse(0);
  }

  /** Returns the other site with the shortest round trip, the first of equals; else the site. */
  public int findNearestSite(int siteIndex) {
    return IntStream.range(0, sites.size())
        .filter(other -> other != siteIndex)
        .boxed()
        .min(Comparator.comparingInt(other -> getRttMillis(siteIndex, other)))
        .orElse(siteIndex);
  }

  /**
   * Opens a serializable connection that fails when the node is silent for {@code socketTimeout}.
   */
  public Connection connect(Node node, Duration socketTimeout) throws SQLException {
    return connect(node, socketTimeout, Duration.ZERO);
  }

  Connection connect(Node node, Duration socketTimeout, Duration statementTimeout)
      throws SQLException {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setOptions("-c statement_timeout=" + statementTimeout.toMillis());
    source.setServerNames(new String[] {node.host()});
    source.setPortNumbers(new int[] {node.sqlPort()});
    source.setDatabaseName(database);
    source.setUser(user);
    source.setPassword(password);
    source.setConnectTimeout(CONNECT_TIMEOUT_SECONDS);
    source.setSocketTimeout((int) socketTimeout.toSeconds());
    source.setPrepareThreshold(1);
    source.setSocketFactory(LoopSocketFactory.class.getName());

    Connection connection = source.getConnection();
    try {
      connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
    return connection;
  }

  /** Leaves the password out. */
  @Override
  public String toString() {
    return "ClusterFile[sites=%s, database=%s, user=%s]".formatted(sites, database, user);
  }
}
