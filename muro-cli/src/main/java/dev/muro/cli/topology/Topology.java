package dev.muro.cli.topology;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The sites of a cluster, head office first, and one link for each pair of sites. */
public record Topology(List<Site> sites, List<Link> links) {
  private static final int MAX_SITE_COUNT = 100;
  private static final int MAX_NODES_PER_SITE = 100;

  /** A site and the number of its nodes. */
  public record Site(String name, int nodeCount) {}

  /** Generates the benchmark's topology and applies {@code overrides}. */
  public static Topology generate(
      int siteCount, int nodesPerSite, LinkProfile profile, TopologyFile overrides) {
    requireInRange("--sites", siteCount, 1, MAX_SITE_COUNT);
    requireInRange("--nodes-per-site", nodesPerSite, 1, MAX_NODES_PER_SITE);
    Map<String, Site> sites = new LinkedHashMap<>();
    Map<Set<String>, Link> links = new LinkedHashMap<>();
    for (int first = 0; first < siteCount; first++) {
      String from = getSiteName(first);
      sites.put(from, new Site(from, nodesPerSite));
      for (int second = first + 1; second < siteCount; second++) {
        String to = getSiteName(second);
        int rttMs = profile.computeRoundTripMs(siteCount, first, second);
        links.put(Set.of(from, to), new Link(from, to, rttMs, LinkProfile.computeRateMbitS(rttMs)));
      }
    }
    for (TopologyFile.SiteEntry entry : overrides.sites()) {
      int nodeCount =
          Objects.requireNonNullElse(
              entry.nodeCount(), Math.max(nodesPerSite, entry.hosts().size()));
      requireInRange("node_count of site " + entry.name(), nodeCount, 1, MAX_NODES_PER_SITE);
      if (sites.replace(entry.name(), new Site(entry.name(), nodeCount)) == null) {
        throw new IllegalArgumentException(
            "topology file names site %s, but the sites are %s"
                .formatted(entry.name(), sites.keySet()));
      }
    }
    overrides.links().forEach(entry -> overrideLink(links, entry));
    return new Topology(List.copyOf(sites.values()), List.copyOf(links.values()));
  }

  public int countNodes() {
    return sites.stream().mapToInt(Site::nodeCount).sum();
  }

  private static void overrideLink(Map<Set<String>, Link> links, TopologyFile.LinkEntry entry) {
    Set<String> endpoints = Set.copyOf(List.of(entry.from(), entry.to()));
    String name = "link " + entry.from() + "-" + entry.to();
    Link generated = links.get(endpoints);
    if (generated == null) {
      throw new IllegalArgumentException(
          "topology file names " + name + ", which does not connect two sites of the cluster");
    }
    int rttMs = Objects.requireNonNullElse(entry.rttMs(), generated.rttMs());
    int mbitS = Objects.requireNonNullElse(entry.mbitS(), generated.mbitS());
    requireInRange("rtt_ms of " + name, rttMs, 0, 10_000);
    requireInRange("mbit_s of " + name, mbitS, 1, 100_000);
    links.put(endpoints, new Link(generated.from(), generated.to(), rttMs, mbitS));
  }

  /** Returns the number of sites that {@code file} implies: up to the last one that it lists. */
  public static int inferSiteCount(TopologyFile file, int defaultCount) {
    List<String> names = new ArrayList<>();
    for (int index = 0; index < MAX_SITE_COUNT; index++) {
      names.add(getSiteName(index));
    }
    return file.sites().stream()
        .mapToInt(site -> names.indexOf(site.name()) + 1)
        .filter(count -> count > 0)
        .max()
        .orElse(defaultCount);
  }

  private static String getSiteName(int index) {
    return index == 0 ? "hq" : String.format(Locale.ROOT, "r%02d", index);
  }

  private static void requireInRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s is %d but must be between %d and %d".formatted(name, value, minimum, maximum));
    }
  }
}
