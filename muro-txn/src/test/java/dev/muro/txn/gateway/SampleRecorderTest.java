package dev.muro.txn.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.cache.TailShape;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.WorkloadObserver;
import dev.muro.txn.api.WorkloadSample;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SampleRecorderTest {
  @Test
  void tailOverTenYearsOfSlicesIsOneAccess() {
    List<WorkloadSample> samples = new ArrayList<>();
    SampleRecorder recorder =
        new SampleRecorder(
            new WorkloadObserver() {
              @Override
              public double drawSampleWeight(boolean analytic) {
                return 1;
              }

              @Override
              public void recordSample(WorkloadSample sample) {
                samples.add(sample);
              }
            },
            /* analytic= */ false);
    List<TailShape.Source> sources =
        IntStream.range(256, 376)
            .mapToObj(id -> new TailShape.Source(id, TailShape.NO_INDEX))
            .toList();
    Span parent = Span.ofPrefix(Bytes.of(0, 0, 1, 0, 7));

    recorder.recordRound(
        List.of(
            new ReadRequest.Scan(parent, false, 1, 1)
                .withTail(new TailShape(sources, 1, List.of(), true, 10, 1))),
        List.of(ReadResult.EMPTY));
    recorder.reportSample(List.of(), /* readOnly= */ true);

    assertThat(samples.getFirst().readRounds().getFirst().spans()).containsExactly(parent);
  }
}
