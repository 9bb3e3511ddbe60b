package dev.muro.raft.host;

import dev.muro.common.Environment;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.raft.core.Message;
import dev.muro.raft.core.SendWindow;
import dev.muro.raft.host.MessageBatch.GroupMessage;
import dev.muro.raft.log.Entry;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects all groups' messages for one peer during a turn of the loop.
 *
 * <p>Appends and commit indexes share one ordered connection. Everything else is control traffic,
 * so that heartbeats and votes never queue behind large entries.
 */
final class Outbox {

  private static final int MAX_BATCH_BYTES = 1 << 20;

  /**
   * A busy leader sends entries to a distant peer at most this often. Each message costs system
   * calls on both nodes and a sync, so this saves far more queueing than the 0.5 ms that it adds on
   * average.
   */
  private static final long MAX_SEND_INTERVAL_NANOS = 1_000_000;

  /** The interval is at most the peer's round trip divided by this. */
  private static final long ROUND_TRIP_DIVISOR = 20;

  /** After a quiet period, this many messages are sent without an interval. */
  private static final long BURST_MESSAGE_COUNT = 4;

  private final Environment environment;
  private final Runnable flushScheduler;
  private final Transport transport;
  private final NodeId destination;
  private final SendWindow sendWindow = new SendWindow();
  private final List<GroupMessage> controlMessages = new ArrayList<>();
  private final List<GroupMessage> logMessages = new ArrayList<>();
  private long logMessageBytes;
  private long sendDueNanos;
  private boolean timerRunning;

  Outbox(
      Environment environment, Transport transport, NodeId destination, Runnable flushScheduler) {
    this.environment = environment;
    this.flushScheduler = flushScheduler;
    this.sendDueNanos = environment.clock().getMonotonicNanos();
    this.transport = transport;
    this.destination = destination;
  }

  SendWindow getSendWindow() {
    return sendWindow;
  }

  void add(GroupId groupId, Message message) {
    GroupMessage groupMessage = new GroupMessage(groupId, message);
    switch (message) {
      case Message.Append append -> {
        logMessages.add(groupMessage);
        for (Entry entry : append.entries()) {
          logMessageBytes += entry.estimateSizeBytes();
        }
        if (logMessageBytes >= MAX_BATCH_BYTES) {
          sendLogMessages();
        }
      }
      case Message.Commit _ -> logMessages.add(groupMessage);
      default -> controlMessages.add(groupMessage);
    }
  }

  void flush() {
    sendBatch(controlMessages, TrafficClass.CONTROL);
    if (logMessages.isEmpty()) {
      return;
    }
    long nowNanos = environment.clock().getMonotonicNanos();
    if (nowNanos >= sendDueNanos) {
      long intervalNanos =
          Math.min(MAX_SEND_INTERVAL_NANOS, sendWindow.getRoundTripNanos() / ROUND_TRIP_DIVISOR);
      sendDueNanos =
          Math.max(sendDueNanos, nowNanos - (BURST_MESSAGE_COUNT - 1) * intervalNanos)
              + intervalNanos;
      sendLogMessages();
    } else if (!timerRunning) {
      timerRunning = true;
      environment
          .loop()
          .schedule(
              sendDueNanos - nowNanos,
              () -> {
                timerRunning = false;
                flushScheduler.run();
              });
    }
  }

  private void sendLogMessages() {
    sendBatch(logMessages, TrafficClass.FOREGROUND);
    logMessageBytes = 0;
  }

  private void sendBatch(List<GroupMessage> messages, TrafficClass trafficClass) {
    if (!messages.isEmpty()) {
      transport.send(
          destination,
          Service.RAFT,
          trafficClass,
          MessageBatch.CODEC.encode(new MessageBatch(messages)));
      messages.clear();
    }
  }
}
