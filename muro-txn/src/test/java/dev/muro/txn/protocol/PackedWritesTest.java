package dev.muro.txn.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class PackedWritesTest {
  @Test
  void markedInsertsSurviveSlicingAndEncodingAndLeaveTheOriginalUnchanged() {
    Codec<List<Write>> codec = new PackedWrites.ListCodec();
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      List<Write> writes = new ArrayList<>();
      for (int index = 0; index < 30; index++) {
        byte[] value = new byte[random.nextInt(2000)];
        random.nextBytes(value);
        writes.add(
            new Write(
                Bytes.of(index),
                random.nextInt(5) == 0 ? null : Bytes.wrap(value),
                random.nextBoolean() ? Write.Kind.INSERT : Write.Kind.REPLACE));
      }
      PackedWrites decoded = (PackedWrites) codec.decode(codec.encode(PackedWrites.pack(writes)));
      List<Write> expected = new ArrayList<>(writes.subList(3, 25));
      BitSet indexes = new BitSet();
      for (int index : random.ints(8, 0, expected.size()).toArray()) {
        indexes.set(index);
        Write write = expected.get(index);
        expected.set(index, new Write(write.key(), write.value(), Write.Kind.INSERT));
      }

      PackedWrites marked = decoded.subList(3, 25).markInserts(indexes);

      assertThat(decoded).isEqualTo(writes);
      assertThat(marked).isEqualTo(expected);
      assertThat(codec.decode(codec.encode(marked.subList(2, 20))))
          .isEqualTo(expected.subList(2, 20));
      assertThat(PackedWrites.concatenate(List.of(marked.subList(0, 9), marked.subList(9, 22))))
          .isEqualTo(expected);
    }
  }
}
