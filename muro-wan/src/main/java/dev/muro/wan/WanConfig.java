package dev.muro.wan;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one emulator process. Stored as JSON with snake_case names.
 *
 * <p>To spread links over several processes, give all routes between one pair of sites, in both
 * directions, to the same process. Each process applies {@code siteInboundMbitS} separately.
 *
 * @param controlPort loopback port for {@link WanControlClient}; 0 picks a free one
 * @param controlToken secret that every control request must carry
 * @param threadCount number of I/O threads
 * @param siteInboundMbitS the most that one site receives over all its links
 * @param bufferMs queue of each link, as the time it takes to drain
 * @param links delay and rate; an entry also covers the reverse direction unless that has its own
 * @param routes the listen ports and their targets
 */
public record WanConfig(
    int controlPort,
    String controlToken,
    int threadCount,
    double siteInboundMbitS,
    double bufferMs,
    List<Link> links,
    List<Route> routes) {

  public static final double DEFAULT_SITE_INBOUND_MBIT_S = 1000;
  public static final double DEFAULT_BUFFER_MS = 20;

  private static final int ROUTES_PER_THREAD = 24;
  private static final int MAX_DEFAULT_THREAD_COUNT = 8;
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /** The link from site {@code from} to site {@code to}, which delays by half of {@code rttMs}. */
  public record Link(String from, String to, double rttMs, double mbitS) {
    /** Rejects a negative {@code rttMs} and a non-positive {@code mbitS}. */
    public Link {
      requireValid(
          rttMs >= 0 && mbitS > 0,
          "link %s-%s needs rtt_ms >= 0 and mbit_s > 0, but has rtt_ms=%s, mbit_s=%s"
              .formatted(from, to, rttMs, mbitS));
    }
  }

  /**
   * Nodes of {@code sourceSite} dial {@code listenPort} to reach one node of {@code
   * destinationSite}, which listens on {@code targetHost} and {@code targetPort}.
   *
   * @param tunnel null if this process serves both sites
   * @param listenHost null for loopback
   * @param destinationNode tells apart the inbound routes of one source site that share a port
   */
  public record Route(
      String sourceSite,
      String destinationSite,
      int listenPort,
      String targetHost,
      int targetPort,
      @Nullable Tunnel tunnel,
      @Nullable String listenHost,
      @Nullable String destinationNode) {
    /** Creates a route between two sites on this machine. */
    public Route(
        String sourceSite,
        String destinationSite,
        int listenPort,
        String targetHost,
        int targetPort) {
      this(sourceSite, destinationSite, listenPort, targetHost, targetPort, null, null, null);
    }

    /** Returns the name by which the outbound half of a tunnel selects its inbound half. */
    String formatName() {
      return sourceSite + ">" + Objects.requireNonNullElse(destinationNode, destinationSite);
    }
  }

  /** A route's half of a link between two machines, each with its own emulator. */
  public enum Tunnel {
    /** The target is the destination site's emulator. */
    OUTBOUND,
    /** The clients are the source site's emulator. */
    INBOUND
  }

  /** Rejects non-positive limits, a blank token, and a route between sites without a link. */
  public WanConfig {
    links = List.copyOf(links);
    routes = List.copyOf(routes);
    requireValid(!controlToken.isBlank(), "control_token must not be blank");
    requireValid(threadCount > 0, "thread_count must be positive, but is " + threadCount);
    requireValid(bufferMs > 0, "buffer_ms must be positive, but is " + bufferMs);
    requireValid(
        siteInboundMbitS > 0, "site_inbound_mbit_s must be positive, but is " + siteInboundMbitS);
    for (Route route : routes) {
      findLink(links, route.sourceSite(), route.destinationSite());
    }
  }

  /** Returns a configuration with the default thread count, inbound cap and buffer. */
  public static WanConfig of(
      int controlPort, String controlToken, List<Link> links, List<Route> routes) {
    int maxThreadCount =
        Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, MAX_DEFAULT_THREAD_COUNT);
    return new WanConfig(
        controlPort,
        controlToken,
        Math.clamp(routes.size() / ROUTES_PER_THREAD, 1, maxThreadCount),
        DEFAULT_SITE_INBOUND_MBIT_S,
        DEFAULT_BUFFER_MS,
        links,
        routes);
  }

  public static WanConfig read(Path file) throws IOException {
    return JSON.readValue(file.toFile(), WanConfig.class);
  }

  /** Replaces {@code file}, with mode 0600 because it contains the token. */
  public void write(Path file) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.write(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
  }

  /** Returns the entry that covers the direction from site {@code from} to site {@code to}. */
  Link getLink(String from, String to) {
    return findLink(links, from, to);
  }

  private static Link findLink(List<Link> links, String from, String to) {
    Link reverse = null;
    for (Link link : links) {
      if (link.from().equals(from) && link.to().equals(to)) {
        return link;
      }
      if (link.from().equals(to) && link.to().equals(from)) {
        reverse = link;
      }
    }
    if (reverse == null) {
      throw new IllegalArgumentException("links has no entry for sites " + from + " and " + to);
    }
    return reverse;
  }

  private static void requireValid(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
