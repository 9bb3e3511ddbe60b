package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FramingTest {
  @Test
  void framesSurviveEveryBufferSize() throws IOException {
    List<Frame> frames =
        List.of(
            new Frame(Frame.PING, Bytes.EMPTY),
            new Frame((byte) 3, Bytes.ofUtf8("a longer payload")),
            new Frame((byte) 0, Bytes.EMPTY));
    for (int bufferBytes = Frame.HEADER_BYTES; bufferBytes < 40; bufferBytes++) {
      SendQueue queue = new SendQueue(1_000, SendBudget.createForHeap());
      frames.forEach(queue::offerFrame);
      FrameDecoder decoder = new FrameDecoder();
      List<Frame> decoded = new ArrayList<>();
      while (queue.getPendingBytes() > 0) {
        ByteBuf buffer = Unpooled.buffer(bufferBytes);
        queue.drainTo(buffer);
        while (buffer.isReadable()) {
          Optional.ofNullable(decoder.decodeFrame(buffer.readSlice(1))).ifPresent(decoded::add);
        }
      }
      assertThat(decoded).isEqualTo(frames);
    }
  }

  @Test
  void fullQueueRefusesFrames() {
    SendQueue queue = new SendQueue(1_000, SendBudget.createForHeap());
    assertThat(queue.offerFrame(new Frame((byte) 0, Bytes.wrap(new byte[5_000])))).isTrue();
    assertThat(queue.offerFrame(new Frame((byte) 0, Bytes.EMPTY))).isFalse();
  }

  @Test
  void queueThatLargeFramesFillAcceptsSomeSmallOnes() {
    SendQueue queue = new SendQueue(1 << 20, SendBudget.createForHeap());
    Frame large = new Frame((byte) 0, Bytes.wrap(new byte[1 << 20]));
    Frame small = new Frame((byte) 0, Bytes.wrap(new byte[1000]));
    assertThat(List.of(queue.offerFrame(large), queue.offerFrame(large)))
        .containsExactly(true, false);
    assertThat(Stream.generate(() -> small).limit(1000).takeWhile(queue::offerFrame).count())
        .isBetween(200L, 262L);
  }

  @Test
  void queuesShareOneBudget() {
    SendBudget budget = new SendBudget(2 << 20);
    SendQueue slow = new SendQueue(48 << 20, budget);
    SendQueue other = new SendQueue(48 << 20, budget);
    Frame frame = new Frame((byte) 0, Bytes.wrap(new byte[1 << 20]));
    assertThat(List.of(slow.offerFrame(frame), slow.offerFrame(frame), slow.offerFrame(frame)))
        .containsExactly(true, true, false);
    assertThat(List.of(other.offerFrame(frame), other.offerFrame(frame)))
        .containsExactly(true, false);
    slow.clear();
    assertThat(other.offerFrame(frame)).isTrue();
  }

  @Test
  void oversizedFrameIsRejectedBeforeAllocation() {
    assertThatThrownBy(
            () -> new FrameDecoder().decodeFrame(Unpooled.buffer().writeInt(-1).writeByte(0)))
        .isInstanceOf(IOException.class);
  }
}
