package dev.muro.cli.cluster;

import dev.muro.cli.topology.Topology;
import dev.muro.cli.topology.TopologyFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The host of each node.
 *
 * @param emulatesLinks whether traffic between sites passes through link emulators
 */
public record HostLayout(List<Member> members, boolean emulatesLinks) {
  /** A name or an IP address. It also names the host's directory. */
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9:][A-Za-z0-9.:_-]*");

  /** A node with its position among all nodes and its site's position among all sites. */
  public record Member(String name, int index, String site, int siteIndex, String host) {}

  /** Puts all nodes on this machine's loopback address. */
  static HostLayout createLocal(Topology topology) {
    return create(topology, _ -> List.of(Ports.LOOPBACK_HOST), true);
  }

  /** Spreads each site's nodes over the hosts that {@code file} lists for it. */
  public static HostLayout createDistributed(
      Topology topology, TopologyFile file, boolean emulatesLinks) {
    Map<String, List<String>> hostsBySite = new HashMap<>();
    Set<String> usedHosts = new HashSet<>();
    for (TopologyFile.SiteEntry site : file.sites()) {
      hostsBySite.put(site.name(), site.hosts());
      for (String host : site.hosts()) {
        if (!HOST.matcher(host).matches() || !usedHosts.add(host)) {
          throw new IllegalArgumentException(
              "host \"%s\" of site %s must be a name or an IP address that is listed once"
                  .formatted(host, site.name()));
        }
      }
    }
    return create(topology, site -> hostsBySite.getOrDefault(site, List.of()), emulatesLinks);
  }

  private static HostLayout create(
      Topology topology, Function<String, List<String>> hostsBySite, boolean emulatesLinks) {
    List<Member> members = new ArrayList<>();
    for (int siteIndex = 0; siteIndex < topology.sites().size(); siteIndex++) {
      Topology.Site site = topology.sites().get(siteIndex);
      List<String> hosts = hostsBySite.apply(site.name());
      int maxHostCount = emulatesLinks ? 1 : site.nodeCount();
      if (hosts.isEmpty() || hosts.size() > maxHostCount) {
        throw new IllegalArgumentException(
            "--topology lists %d hosts for site %s, but it needs at least 1 and at most %d"
                .formatted(hosts.size(), site.name(), maxHostCount));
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
    return new HostLayout(List.copyOf(members), emulatesLinks);
  }

  public List<String> listHosts() {
    return members.stream().map(Member::host).distinct().toList();
  }

  /** Returns the first node of each site, in site order. */
  List<Member> listFirstMembers() {
    return members.stream()
        .filter(
            member ->
                member.index() == 0
                    || members.get(member.index() - 1).siteIndex() != member.siteIndex())
        .toList();
  }
}
