package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A heap of 1,000 MiB gives a total of 1,960 MiB, which may be exceeded by 250. */
class NodeMemoryTest {
  private static final long MIB = 1 << 20;

  private final NodeMemory memory = new NodeMemory(1000 * MIB);
  private long spanMib = 660;
  private long machineMib = 4096;

  @BeforeEach
  void startNode() {
    recordSamples(1, 1400, 0);
    assertThat(spanMib).isEqualTo(560);
    recordSamples(NodeMemory.SAMPLE_COUNT, 1400, 0);
    assertThat(spanMib).isEqualTo(560);
  }

  @Test
  void heapAboveItsSoftLimitNeverDisplacesSpans() {
    recordSamples(10 * NodeMemory.SAMPLE_COUNT, 1400, 200);
    assertThat(spanMib).isEqualTo(560);
  }

  @Test
  void otherGrowthDisplacesSpansOnlyOnceItHasLasted() {
    recordSamples(NodeMemory.SAMPLE_COUNT - 1, 1600, 0);
    assertThat(spanMib).isEqualTo(560);
    recordSamples(1, 1600, 0);
    assertThat(spanMib).isEqualTo(360);
  }

  @Test
  void spansYieldAtOnceBeyondTheOverdraftAndRecoverWithTheNextSample() {
    recordSamples(1, 1600, 200);
    assertThat(spanMib).isEqualTo(410);
    recordSamples(1, 1400, 200);
    assertThat(spanMib).isEqualTo(530);
  }

  @Test
  void spansYieldAtOnceWhenTheMachineRunsOutOfMemory() {
    machineMib = 2400;
    recordSamples(1, 1400, 200);
    assertThat(spanMib).isEqualTo(480);
  }

  private void recordSamples(int sampleCount, long otherMib, long heapExcessMib) {
    for (int index = 0; index < sampleCount; index++) {
      long residentMib = otherMib + heapExcessMib + spanMib;
      spanMib +=
          memory.computeSpanChange(
                  residentMib * MIB,
                  spanMib * MIB,
                  heapExcessMib * MIB,
                  (machineMib - residentMib) * MIB)
              / MIB;
    }
  }
}
