package dev.muro.cli.cluster;

import dev.muro.cli.topology.Topology;
import dev.muro.cli.topology.TopologyFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The host of each node.
 *
 * @param emulatorHosts the host of each site's link emulator; empty if links are not emulated
 */
public record HostLayout(List<Member> members, List<String> emulatorHosts) {
  /** A name or an IP address. It also names the host's directory. */
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9:][A-Za-z0-9.:_-]*");

  /** A node with its position among all nodes and its site's position among all sites. */
  public record Member(String name, int index, String site, int siteIndex, String host) {}

  /** Puts all nodes on this machine's loopback address. */
  static HostLayout createLocal(Topology topology) {
    return new HostLayout(
        assignHosts(topology, _ -> List.of(Ports.LOOPBACK_HOST)),
        Collections.nCopies(topology.sites().size(), Ports.LOOPBACK_HOST));
  }

  /** Spreads each site's nodes over the hosts that {@code file} lists for it. */
  public static HostLayout createDistributed(
      Topology topology, TopologyFile file, boolean emulatesLinks) {
    Map<String, List<String>> hostsBySite = new HashMap<>();
    Map<String, String> emulatorHostsBySite = new HashMap<>();
    Set<String> usedHosts = new HashSet<>();
    for (TopologyFile.SiteEntry site : file.sites()) {
      hostsBySite.put(site.name(), site.hosts());
      List<String> siteHosts = new ArrayList<>(site.hosts());
      String emulatorHost = site.emulatorHost();
      if (emulatorHost != null) {
        if (!emulatesLinks) {
          throw new IllegalArgumentException(
              "emulator_host of site %s needs --emulate-links".formatted(site.name()));
        }
        emulatorHostsBySite.put(site.name(), emulatorHost);
        if (!siteHosts.contains(emulatorHost)) {
          siteHosts.add(emulatorHost);
        }
      }
      for (String host : siteHosts) {
        if (!HOST.matcher(host).matches() || !usedHosts.add(host)) {
          throw new IllegalArgumentException(
              "host \"%s\" of site %s must be a name or an IP address that is listed once"
                  .formatted(host, site.name()));
        }
      }
    }
    List<Member> members = assignHosts(topology, site -> hostsBySite.getOrDefault(site, List.of()));
    List<String> emulatorHosts = new ArrayList<>();
    for (Member member : members) {
      boolean isFirstOfSite = member.siteIndex() == emulatorHosts.size();
      if (emulatesLinks && isFirstOfSite) {
        emulatorHosts.add(emulatorHostsBySite.getOrDefault(member.site(), member.host()));
      }
    }
    return new HostLayout(members, List.copyOf(emulatorHosts));
  }

  private static List<Member> assignHosts(
      Topology topology, Function<String, List<String>> hostsBySite) {
    List<Member> members = new ArrayList<>();
    for (int siteIndex = 0; siteIndex < topology.sites().size(); siteIndex++) {
      Topology.Site site = topology.sites().get(siteIndex);
      List<String> hosts = hostsBySite.apply(site.name());
      if (hosts.isEmpty() || hosts.size() > site.nodeCount()) {
        throw new IllegalArgumentException(
            "--topology lists %d hosts for site %s, but it needs at least 1 and at most %d"
                .formatted(hosts.size(), site.name(), site.nodeCount()));
      }
      for (int index = 0; index < site.nodeCount(); index++) {
        members.add(
            new Member(
                site.name() + "-" + (index + 1),
                members.size(),
                site.name(),
                siteIndex,
                hosts.get(index % hosts.size())));
      }
    }
    return List.copyOf(members);
  }

  /** Returns the hosts of the nodes, and then those that run only an emulator. */
  public List<String> listHosts() {
    return Stream.concat(members.stream().map(Member::host), emulatorHosts.stream())
        .distinct()
        .toList();
  }

  /** Returns whether traffic between sites passes through link emulators. */
  boolean emulatesLinks() {
    return !emulatorHosts.isEmpty();
  }

  List<Member> listSiteMembers(int siteIndex) {
    return members.stream().filter(member -> member.siteIndex() == siteIndex).toList();
  }
}
