package dev.muro.wan;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * One direction of a proxied connection: delivers what {@code source} sends to {@code sink} on the
 * schedule of a {@link DirectedLink}. Confined to the event loop of both channels.
 *
 * <p>Discarding bytes would corrupt the TCP stream. So a full buffer stops reading, and a cut link
 * holds bytes and the end of the stream until it heals, as retransmission would. The queue is
 * bounded by the link's rate times its delay and buffer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose write fails.
final class DelayedStream {
  /** How often a stream on a cut link checks whether the link has healed. */
  static final long HEAL_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Channel source;
  private final Channel sink;
  private final DirectedLink link;
  private final StreamSchedule schedule;
  private final Queue<StreamSchedule.Chunk> chunks = new ArrayDeque<>();

  private final DeliveryTimer timer;
  private long dueNanos;
  private boolean deliveryScheduled;
  private boolean waitingForBuffer;
  private boolean waitingForHeal;
  private boolean sourceClosed;

  DelayedStream(
      Channel source,
      Channel sink,
      DirectedLink link,
      StreamSchedule schedule,
      DeliveryTimer timer) {
    this.schedule = schedule;
    this.timer = timer;
    this.source = source;
    this.sink = sink;
    this.link = link;
  }

  /** Takes ownership of {@code bytes}, just read from the source. */
  void send(ByteBuf bytes) {
    long nowNanos = System.nanoTime();
    enqueueChunk(schedule.scheduleBytes(bytes, nowNanos), nowNanos);
  }

  private void enqueueChunk(StreamSchedule.Chunk chunk, long nowNanos) {
    DirectedLink.Transmission transmission = chunk.transmission();
    chunks.add(chunk);
    scheduleDelivery(transmission.deliverAtNanos());
    if (transmission.admitNextAtNanos() > nowNanos && !waitingForBuffer) {
      waitingForBuffer = true;
      updateReading();
      schedule(this::endBufferWait, transmission.admitNextAtNanos() - nowNanos);
    }
  }

  /** Closes the sink after the link's delay, once all queued bytes are delivered. */
  void sendClose() {
    sourceClosed = true;
    if (source.eventLoop().isShuttingDown()) {
      chunks.forEach(chunk -> chunk.bytes().release());
      chunks.clear();
    } else {
      long nowNanos = System.nanoTime();
      enqueueChunk(
          new StreamSchedule.Chunk(Unpooled.EMPTY_BUFFER, link.transmit(0, nowNanos)), nowNanos);
    }
  }

  /** Reads from the source exactly when the link and the sink can take more. */
  void updateReading() {
    source.config().setAutoRead(!waitingForBuffer && !waitingForHeal && sink.isWritable());
  }

  private void endBufferWait() {
    waitingForBuffer = false;
    updateReading();
  }

  private void scheduleDelivery(long atNanos) {
    if (!deliveryScheduled) {
      deliveryScheduled = true;
      dueNanos = atNanos;
      timer.addStream(this);
    }
  }

  long getDueNanos() {
    return dueNanos;
  }

  /** Delivers the chunks that are due by {@code limitNanos}. */
  void deliverChunks(long limitNanos) {
    boolean wasCut = waitingForHeal;
    deliveryScheduled = false;
    waitingForHeal = link.isCut() && sink.isActive();
    if (waitingForHeal) {
      updateReading();
      scheduleDelivery(limitNanos + HEAL_POLL_NANOS);
      return;
    }
    if (!wasCut && schedule.deliversToNode()) {
      timer.recordError(System.nanoTime() - dueNanos);
    }
    while (!chunks.isEmpty() && chunks.element().transmission().deliverAtNanos() <= limitNanos) {
      ByteBuf bytes = chunks.remove().bytes();
      if (sink.isActive()) {
        sink.write(bytes, sink.voidPromise());
      } else {
        bytes.release();
      }
    }
    sink.flush();
    updateReading();
    if (!chunks.isEmpty()) {
      scheduleDelivery(chunks.element().transmission().deliverAtNanos());
    } else if (sourceClosed) {
      sink.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }

  private void schedule(Runnable task, long delayNanos) {
    if (!source.eventLoop().isShuttingDown()) {
      source.eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }
  }
}
