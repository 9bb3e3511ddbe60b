package dev.muro.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.muro.cli.cluster.EmulatorLayout.EmulatorProcess;
import dev.muro.cli.cluster.HostLayout.Member;
import dev.muro.cli.topology.LinkProfile;
import dev.muro.cli.topology.Topology;
import dev.muro.cli.topology.TopologyFile;
import dev.muro.cli.topology.TopologyFile.SiteEntry;
import dev.muro.wan.WanConfig.Route;
import dev.muro.wan.WanConfig.Tunnel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteEmulatorLayoutTest {
  private static final int BASE_PORT = 12_000;

  /** What selects a route: the dialed address, and for a tunnel the names in its header. */
  private record Selector(String host, int port, String sourceSite, String node) {}

  @Test
  void fortyOneSitesOfTwentyFourHostsFitFourThousandPorts() {
    SiteEmulatorLayout layout = createLayout(Collections.nCopies(41, 24), 16_000);

    assertThat(layout.hosts().listHosts()).hasSize(984 + 41);
    assertThat(layout.ports().listPorts()).hasSizeLessThan(4_000).allMatch(port -> port < 16_384);
    assertThat(layout.listProcesses("hq-wan")).hasSize(5);
    assertThat(layout.listProcesses("hq-host0")).isEmpty();
    assertRoutesReachTheirNodes(layout);
  }

  @Test
  void sitesOfDifferentSizesAgreeOnTheirTunnels() {
    SiteEmulatorLayout layout = createLayout(List.of(2, 24, 1, 12, 3), 1_000);

    assertThat(layout.topology().sites())
        .extracting(Topology.Site::nodeCount)
        .containsExactly(2, 24, 1, 12, 3);
    assertThat(layout.listProcesses("r01-wan")).hasSize(4);
    assertThat(layout.listProcesses("r02-wan")).hasSize(1);
    assertRoutesReachTheirNodes(layout);
  }

  @Test
  void emulatorHostDefaultsToTheFirstHostAndCannotBelongToAnotherSite() {
    SiteEntry headOffice = new SiteEntry("hq", null, List.of("a", "b"), null);
    SiteEntry regional = new SiteEntry("r01", null, List.of("c", "d"), "d");
    SiteEntry overlapping = new SiteEntry("r01", null, List.of("c", "d"), "b");

    assertThat(createLayoutOfSites(List.of(headOffice, regional), 1).hosts().emulatorHosts())
        .containsExactly("a", "d");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createLayoutOfSites(List.of(headOffice, overlapping), 1))
        .withMessageContaining("listed once");
  }

  private static SiteEmulatorLayout createLayout(List<Integer> hostCounts, int socketsPerProcess) {
    List<SiteEntry> sites = new ArrayList<>();
    for (int hostCount : hostCounts) {
      String name = sites.isEmpty() ? "hq" : "r%02d".formatted(sites.size());
      List<String> hosts =
          IntStream.range(0, hostCount).mapToObj(index -> name + "-host" + index).toList();
      sites.add(new SiteEntry(name, null, hosts, name + "-wan"));
    }
    return createLayoutOfSites(sites, socketsPerProcess);
  }

  private static SiteEmulatorLayout createLayoutOfSites(
      List<SiteEntry> sites, int socketsPerProcess) {
    TopologyFile file = new TopologyFile(sites, List.of());
    Topology topology = Topology.generate(sites.size(), 1, LinkProfile.STANDARD, file);
    return new SiteEmulatorLayout(
        topology,
        HostLayout.createDistributed(topology, file, true),
        PortLayout.createForHosts(BASE_PORT, topology, true),
        socketsPerProcess);
  }

  /** Follows the connection from each site to each remote node through both emulators. */
  private static void assertRoutesReachTheirNodes(SiteEmulatorLayout layout) {
    Map<Selector, Route> routes = new HashMap<>();
    List<String> emulatorHosts = layout.hosts().emulatorHosts();
    emulatorHosts.forEach(host -> collectRoutes(layout, host, routes));
    for (int siteIndex = 0; siteIndex < emulatorHosts.size(); siteIndex++) {
      Member source = layout.hosts().listSiteMembers(siteIndex).getLast();
      for (Member peer : layout.hosts().members()) {
        if (peer.siteIndex() != siteIndex) {
          int dialPort = layout.getDialPort(source, peer);
          Route outbound =
              routes.remove(
                  new Selector(emulatorHosts.get(siteIndex), dialPort, source.site(), peer.name()));
          Route inbound =
              routes.remove(
                  new Selector(
                      outbound.targetHost(), outbound.targetPort(), source.site(), peer.name()));
          assertThat(outbound.tunnel()).isEqualTo(Tunnel.OUTBOUND);
          assertThat(inbound.tunnel()).isEqualTo(Tunnel.INBOUND);
          assertThat(inbound.targetHost()).isEqualTo(peer.host());
          assertThat(inbound.targetPort()).isEqualTo(layout.ports().getPeerPort(peer.index()));
        }
      }
    }
    assertThat(routes).isEmpty();
  }

  /** Also checks that no port is bound twice on {@code host}, and no link has two processes. */
  private static void collectRoutes(
      SiteEmulatorLayout layout, String host, Map<Selector, Route> routes) {
    List<Integer> boundPorts = new ArrayList<>();
    Map<String, Integer> controlPortsByRemoteSite = new HashMap<>();
    for (EmulatorProcess process : layout.listProcesses(host)) {
      boundPorts.add(process.controlPort());
      process.routes().stream()
          .filter(route -> route.tunnel() == Tunnel.INBOUND)
          .map(Route::listenPort)
          .distinct()
          .forEach(boundPorts::add);
      for (Route route : process.routes()) {
        boolean isOutbound = route.tunnel() == Tunnel.OUTBOUND;
        if (isOutbound) {
          boundPorts.add(route.listenPort());
        }
        String remoteSite = isOutbound ? route.destinationSite() : route.sourceSite();
        assertThat(controlPortsByRemoteSite.computeIfAbsent(remoteSite, _ -> process.controlPort()))
            .isEqualTo(process.controlPort());
        assertThat(route.listenHost()).isEqualTo(host);
        routes.put(
            new Selector(host, route.listenPort(), route.sourceSite(), route.destinationNode()),
            route);
      }
    }
    assertThat(boundPorts).doesNotHaveDuplicates();
    assertThat(Collections.min(boundPorts))
        .isGreaterThan(layout.ports().getPeerPort(layout.hosts().members().getLast().index()));
    assertThat(Collections.max(boundPorts))
        .isLessThanOrEqualTo(layout.ports().listPorts().getLast());
  }
}
