package dev.muro.allocator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.SiteId;
import dev.muro.cost.NetworkModel;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoundTripTableTest {
  private static final List<SiteId> SITES = IntStream.range(0, 4).mapToObj(SiteId::new).toList();

  private final RoundTripTable unmeasured = RoundTripTable.createUnmeasured(SITES.size());

  @Test
  void firstOfEquallyNearSitesIsNearestDespiteNoise() {
    assertNearestSite(unmeasured.updateRow(0, List.of(0, 22_100, 21_400, 21_100), _ -> false), 2);
  }

  @Test
  void slowFirstMeasurementIsCorrected() {
    RoundTripTable cold = unmeasured.updateRow(0, List.of(0, 21_100, 21_100, 21_000), _ -> false);

    assertNearestSite(cold.updateRow(0, List.of(0, 21_100, 21_100, 20_100), _ -> false), 3);
  }

  @Test
  void saturatedSiteStaysNearest() {
    RoundTripTable table = unmeasured.updateRow(0, List.of(0, 20_000, 21_000, 22_000), _ -> false);
    List<Integer> delayed = List.of(0, 30_000, 21_000, 22_000);

    assertNearestSite(table.updateRow(0, delayed, site -> site == 1), 1);
    assertNearestSite(table.updateRow(0, delayed, _ -> false), 2);
  }

  private static void assertNearestSite(RoundTripTable table, int expectedIndex) {
    NetworkModel network = table.applyTo(NetworkModel.builder(SITES).build(), SITES);
    assertThat(
            SITES.stream()
                .skip(1)
                .min(
                    Comparator.comparingDouble(
                        site -> network.getRoundTripSeconds(SITES.getFirst(), site))))
        .contains(SITES.get(expectedIndex));
  }
}
