package dev.muro.allocator.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.txn.api.WorkloadSample;
import dev.muro.txn.api.WorkloadSample.ReadRound;
import dev.muro.types.KeyCodec;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WorkloadSamplerTest {
  private static final Bytes KEY = StorageKeys.createKey(300, KeyCodec.encode(1L));

  private final WorkloadSampler sampler = new WorkloadSampler(100, new Random(1), () -> 0);

  @Test
  void weightsSumToTheOperationCountWhileSamplesStayBounded() {
    double totalWeight = 0;
    for (int interval = 0; interval < 40; interval++) {
      for (int i = 0; i < (interval % 2 == 0 ? 10_000 : 500); i++) {
        double weight = sampler.drawSampleWeight(false);
        if (weight > 0) {
          sampler.recordSample(createRead(weight, KEY, 100));
        }
      }
      List<OperationSample> samples = sampler.drain();
      assertThat(samples).hasSizeLessThan(150);
      totalWeight += samples.stream().mapToDouble(OperationSample::weight).sum();
    }
    assertThat(totalWeight).isCloseTo(20 * 10_500, withinPercentage(10));
  }

  @Test
  void bulkLoadsAreMarkedAndLargeScansAndAuditsAreNotSampled() {
    sampler.recordSample(
        new WorkloadSample(1, List.of(), Collections.nCopies(64, KEY), 6_400, false, false));
    sampler.recordSample(createRead(1, KEY, 1 << 20));
    assertThat(sampler.drawSampleWeight(true)).isZero();
    assertThat(sampler.drain()).singleElement().matches(OperationSample::isBulkWrite);
  }

  @Test
  void systemKeysAreNotSampled() {
    sampler.recordSample(createRead(1, StorageKeys.createKey(1, Bytes.EMPTY), 100));
    assertThat(sampler.drain()).isEmpty();
  }

  @Test
  void longKeyIsTruncatedAtAValueBoundary() {
    sampler.recordSample(createRead(1, KEY.concat(KeyCodec.encode("x".repeat(1_000))), 100));
    assertThat(sampler.drain().getFirst().accesses().getFirst().key()).isEqualTo(KEY);
  }

  private static WorkloadSample createRead(double weight, Bytes key, long resultBytes) {
    ReadRound round = new ReadRound(List.of(key), List.of(), resultBytes);
    return new WorkloadSample(weight, List.of(round), List.of(), 0, true, false);
  }
}
