package dev.muro.raft.host;

import dev.muro.common.BufferedEncoder;
import dev.muro.common.DeadlineTimer;
import dev.muro.common.Environment;
import dev.muro.common.NodeId;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.raft.core.AppendPacer;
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
   * Below this backlog of appends to the peer, its entries are acknowledged on the connection that
   * brought them. TCP then needs no packets for its own acknowledgements.
   */
  private static final int MAX_BYTES_BEFORE_ACKNOWLEDGEMENT = 256 << 10;

  private final BufferedEncoder<MessageBatch> encoder = new BufferedEncoder<>(MessageBatch.CODEC);
  private final Transport transport;
  private final NodeId destination;
  private final DeadlineTimer flushTimer;
  private final SendWindow sendWindow = new SendWindow();
  private final AppendPacer pacer = new AppendPacer();
  private final List<GroupMessage> controlMessages = new ArrayList<>();
  private final List<GroupMessage> logMessages = new ArrayList<>();
  private long logMessageBytes;

  Outbox(
      Environment environment, Transport transport, NodeId destination, Runnable flushScheduler) {
    this.flushTimer = new DeadlineTimer(environment, flushScheduler);
    this.transport = transport;
    this.destination = destination;
  }

  AppendPacer getPacer() {
    return pacer;
  }

  SendWindow getSendWindow() {
    return sendWindow;
  }

  void add(GroupMessage groupMessage) {
    switch (groupMessage.message()) {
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
      case Message.Acknowledgement acknowledgement
          when !acknowledgement.solicited()
              && sendWindow.getInFlightBytes() < MAX_BYTES_BEFORE_ACKNOWLEDGEMENT ->
          logMessages.add(groupMessage);
      default -> controlMessages.add(groupMessage);
    }
  }

  void flush(long nowNanos) {
    sendBatch(controlMessages, TrafficClass.CONTROL);
    if (nowNanos >= pacer.getDueNanos()) {
      flushTimer.cancel();
      pacer.sendEntries(nowNanos);
    }
    flushTimer.requestRunBy(pacer.getDueNanos());
    sendLogMessages();
  }

  private void sendLogMessages() {
    sendBatch(logMessages, TrafficClass.FOREGROUND);
    logMessageBytes = 0;
  }

  private void sendBatch(List<GroupMessage> messages, TrafficClass trafficClass) {
    if (!messages.isEmpty()) {
      transport.send(
          destination, Service.RAFT, trafficClass, encoder.encode(new MessageBatch(messages)));
      messages.clear();
    }
  }
}
