package dev.muro.exec.operator.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.ColumnOperator;
import dev.muro.exec.operator.join.PathInput;
import dev.muro.types.KeyCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefixMergerTest {
  private static final int PARENT_COUNT = 3000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void outputsOneStoredRowOfEachParentInOrder(int seed) {
    Random random = new Random(seed);
    Set<Bytes> allKeys = new TreeSet<>();
    Set<Bytes> expectedParents = new TreeSet<>();
    List<PathInput> slices = new ArrayList<>();
    for (int slice = 0; slice < seed; slice++) {
      Set<Bytes> keys = new TreeSet<>();
      for (int row = random.nextInt(3) * random.nextInt(PARENT_COUNT); row > 0; row--) {
        long parent = random.nextInt(PARENT_COUNT);
        expectedParents.add(KeyCodec.encode("zone " + parent % 13, parent));
        keys.add(
            StorageKeys.createKey(
                300, KeyCodec.encode("zone " + parent % 13, parent, random.nextLong())));
      }
      allKeys.addAll(keys);
      slices.add(new PathInput(createInput(new ArrayDeque<>(keys), random), 0));
    }

    PrefixMerger merger = new PrefixMerger(slices, 1, 2);
    List<Bytes> output = new ArrayList<>();
    for (ColumnBatch batch = merger.nextColumns(); batch != null; batch = merger.nextColumns()) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        output.add((Bytes) requireNonNull(batch.getColumn(0).getValue(row)));
      }
    }

    assertThat(output).allMatch(allKeys::contains);
    assertThat(
            output.stream()
                .map(key -> StorageKeys.truncateSuffix(StorageKeys.getSuffix(key), 2))
                .toList())
        .isEqualTo(List.copyOf(expectedParents));
  }

  /** Reuses one batch, as a scan does. */
  private static ColumnOperator createInput(Deque<Bytes> keys, Random random) {
    ColumnBatch batch = new ColumnBatch(1);
    return () -> {
      int rowCount = Math.min(keys.size(), 1 + random.nextInt(1 << random.nextInt(12)));
      batch.clear();
      for (int row = 0; row < rowCount; row++) {
        batch.getColumn(0).appendValue(keys.remove());
      }
      batch.setRowCount(rowCount);
      return rowCount == 0 ? null : batch;
    };
  }
}
