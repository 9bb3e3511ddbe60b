package dev.muro.wan;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TunnelHeaderTest {
  private static final WanConfig.Route ROUTE =
      new WanConfig.Route("r01", "hq", 0, "127.0.0.1", 0, WanConfig.Tunnel.OUTBOUND, null, "hq-2");

  @Test
  void headerSplitAtAnyByteIsDecodedOnceAndLaterBytesAreKept() {
    int headerLength = TunnelHeader.encodeHeader(ROUTE).readableBytes();
    for (int splitIndex = 1; splitIndex <= headerLength; splitIndex++) {
      List<String> names = new ArrayList<>();
      EmbeddedChannel channel = new EmbeddedChannel(new TunnelHeader(names::add));
      ByteBuf bytes = TunnelHeader.encodeHeader(ROUTE).writeInt(7);

      channel.writeInbound(bytes.readBytes(splitIndex));
      assertThat(channel.writeInbound(bytes)).isFalse();
      channel.pipeline().remove(TunnelHeader.class);

      assertThat(names).containsExactly("r01>hq-2");
      ByteBuf payload = channel.readInbound();
      assertThat(payload.readInt()).isEqualTo(7);
      assertThat(payload.isReadable()).isFalse();
      payload.release();
    }
  }
}
