package dev.muro.txn.server.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.txn.api.ReadRequest;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MissReaderTest {

  @ParameterizedTest
  @CsvSource({"100, 66", "10000, 2"})
  void rarelyRereadsRowsThatNoCacheHolds(int rowBytes, int expectedReadCount) {
    AtomicInteger readCount = new AtomicInteger();
    MissReader reader =
        new MissReader(
            new StoreReader() {
              @Override
              public Bytes get(Bytes key) {
                readCount.incrementAndGet();
                return Bytes.wrap(new byte[rowBytes]);
              }

              @Override
              public StoreIterator openIterator(Span range, Direction direction) {
                throw new UnsupportedOperationException();
              }
            });
    GroupDescriptor descriptor =
        new GroupDescriptor(
            new GroupId(2), 1, List.of(Span.USER), List.of(new NodeId(1)), List.of());

    reader.readEntries(
        Collections.nCopies(66, new ReadRequest.Get(Bytes.of(0, 0, 2, 0, 1))), descriptor);

    assertThat(readCount).hasValue(expectedReadCount);
  }
}
