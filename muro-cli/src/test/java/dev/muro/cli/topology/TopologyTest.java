package dev.muro.cli.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.muro.cli.topology.TopologyFile.LinkEntry;
import dev.muro.cli.topology.TopologyFile.SiteEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopologyTest {
  @Test
  void matchesBenchmarkFiguresAt41Sites() {
    Topology topology = Topology.generate(41, 2, LinkProfile.STANDARD, TopologyFile.EMPTY);

    assertThat(topology.links()).hasSize(41 * 40 / 2);
    assertThat(Math.round(topology.links().stream().mapToInt(Link::rttMs).average().orElseThrow()))
        .isEqualTo(45);
    for (Topology.Site site : topology.sites()) {
      assertThat(listLinksOf(topology, site.name())).anyMatch(link -> link.rttMs() <= 21);
    }
    for (Link link : topology.links()) {
      assertThat(link.rttMs()).isBetween(20, 80);
      assertThat(link.mbitS()).isEqualTo(link.rttMs() > 50 ? 100 : link.rttMs() > 30 ? 400 : 1000);
    }
  }

  @Test
  void slowsEveryThirdSite() {
    Topology topology = Topology.generate(7, 1, LinkProfile.SLOW, TopologyFile.EMPTY);

    assertThat(topology.sites())
        .map(Topology.Site::name)
        .filteredOn(
            site ->
                listLinksOf(topology, site).stream()
                    .allMatch(
                        link -> link.rttMs() >= 60 && link.rttMs() <= 80 && link.mbitS() == 100))
        .containsExactly("r02", "r05");
  }

  @Test
  void appliesOverrides() {
    TopologyFile file =
        new TopologyFile(
            List.of(new SiteEntry("r01", 3, List.of(), null)),
            List.of(new LinkEntry("r01", "hq", 5, null)));
    Topology topology =
        Topology.generate(Topology.inferSiteCount(file, 5), 1, LinkProfile.STANDARD, file);

    assertThat(topology.sites())
        .containsExactly(new Topology.Site("hq", 1), new Topology.Site("r01", 3));
    assertThat(topology.links()).containsExactly(new Link("hq", "r01", 5, 400));
  }

  @Test
  void rejectsUnknownSitesAndInvalidValues() {
    for (TopologyFile file :
        List.of(
            new TopologyFile(List.of(new SiteEntry("r09", 1, List.of(), null)), List.of()),
            new TopologyFile(List.of(new SiteEntry("hq", 0, List.of(), null)), List.of()),
            new TopologyFile(List.of(), List.of(new LinkEntry("hq", "hq", 1, 1))),
            new TopologyFile(List.of(), List.of(new LinkEntry("hq", "r01", -1, 1))))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Topology.generate(3, 1, LinkProfile.STANDARD, file));
    }
  }

  private static List<Link> listLinksOf(Topology topology, String site) {
    return topology.links().stream()
        .filter(link -> link.from().equals(site) || link.to().equals(site))
        .toList();
  }
}
