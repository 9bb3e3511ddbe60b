package dev.muro.wan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes the first bytes of a tunnel: a two-byte length and the name of its route. They let all
 * inbound routes of a process share one port. The bytes that arrive with the header stay in this
 * handler until it is removed from the pipeline.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close leaves nothing to do.
final class TunnelHeader extends ByteToMessageDecoder {
  private static final Logger LOG = LoggerFactory.getLogger(TunnelHeader.class);
  private static final long TIMEOUT_SECONDS = 30;

  private final Consumer<String> routeNameListener;
  private boolean decoded;

  TunnelHeader(Consumer<String> routeNameListener) {
    this.routeNameListener = routeNameListener;
  }

  static ByteBuf encodeHeader(WanConfig.Route route) {
    byte[] name = route.formatName().getBytes(UTF_8);
    return Unpooled.buffer().writeShort(name.length).writeBytes(name);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context
        .executor()
        .schedule(() -> closeIfIncomplete(context), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    context.read();
  }

  private void closeIfIncomplete(ChannelHandlerContext context) {
    if (!decoded) {
      context.close();
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> output) {
    if (!decoded
        && bytes.isReadable(Short.BYTES)
        && bytes.isReadable(Short.BYTES + bytes.getUnsignedShort(bytes.readerIndex()))) {
      decoded = true;
      routeNameListener.accept(bytes.readCharSequence(bytes.readUnsignedShort(), UTF_8).toString());
    }
  }

  /** Reads no further after the header, so that a cut link cannot fill this handler's buffer. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (!decoded) {
      context.read();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing tunnel {} after an I/O error", context.channel(), cause);
    context.close();
  }
}
