package dev.muro.allocator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HintMissFilterTest {
  private static final int INDEX = 300;
  private static final SiteId ORIGIN = new SiteId(1);

  private final HintMissFilter filter = new HintMissFilter();

  @Test
  void missesCountOnlyWhileTheyHaveLastedAMinute() {
    for (int second = 0; second < 60; second++) {
      assertThat(isKept(INDEX, KeyAccess.Kind.SNAPSHOT_READ, second)).isFalse();
    }
    assertThat(isKept(INDEX, KeyAccess.Kind.SNAPSHOT_READ, 60)).isTrue();
    assertThat(isKept(INDEX, KeyAccess.Kind.SNAPSHOT_READ, 90)).isFalse();
  }

  @Test
  void indexWritesAndTableReadsAlwaysCount() {
    assertThat(isKept(INDEX, KeyAccess.Kind.WRITE, 0)).isTrue();
    assertThat(isKept(INDEX + 1, KeyAccess.Kind.SNAPSHOT_READ, 0)).isTrue();
  }

  private boolean isKept(int keySpaceId, KeyAccess.Kind kind, double nowSeconds) {
    KeyAccess access = new KeyAccess(StorageKeys.createKey(keySpaceId, Bytes.EMPTY), kind, 0, 1);
    OperationSample sample = new OperationSample(1, List.of(access));
    return filter
        .filterSamples(ORIGIN, List.of(sample), Set.of(INDEX), nowSeconds)
        .contains(sample);
  }
}
