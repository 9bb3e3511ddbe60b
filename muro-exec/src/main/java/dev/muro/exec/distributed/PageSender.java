package dev.muro.exec.distributed;

import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.exec.exchange.Page;
import dev.muro.exec.exchange.PageSource;
import dev.muro.exec.exchange.PageTotal;
import dev.muro.exec.exchange.Waiter;
import dev.muro.exec.operator.Counter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Sends one query's pages from this node. A sender may have a channel's window outstanding at each
 * receiver, and blocks until the receiver returns credit. Thread-safe.
 */
final class PageSender {
  private record StreamId(int channelId, NodeId receiver) {}

  private final LocalQuery query;
  private final TaskService service;
  private final NodeId self;
  private final ClusterTopology topology;
  private final Map<Integer, List<NodeId>> relaysByChannel = new ConcurrentHashMap<>();

  private final Map<Integer, Integer> siteSenderCountsByChannel = new ConcurrentHashMap<>();
  private final AtomicLong unsentBytes = new AtomicLong();

  /** Guarded by this object. */
  private final Map<StreamId, Long> outstandingBytes = new HashMap<>();

  PageSender(LocalQuery query, TaskService service) {
    this.query = query;
    this.service = service;
    this.self = service.getNode().nodeId();
    this.topology = service.getNode().topology();
  }

  /** Returns the size of the pages that wait for their link. */
  long getUnsentBytes() {
    return unsentBytes.get();
  }

  boolean isInOtherSite(NodeId node) {
    return !topology.getSiteOf(node).equals(topology.getSiteOf(self));
  }

  /** Sends {@code page} to {@code receiver}, or to all receivers of a broadcast. */
  void sendPage(Channel channel, NodeId receiver, int runId, Page page, Waiter waiter) {
    TaskRequest.Data data = new TaskRequest.Data(query.getId(), channel.id(), self, runId, page);
    for (NodeId node : channel.isBroadcast() ? listRelays(channel) : List.of(receiver)) {
      StreamId stream = new StreamId(channel.id(), node);
      waiter.waitUntil(
          this, () -> outstandingBytes.getOrDefault(stream, 0L) < channel.windowBytes());
      synchronized (this) {
        outstandingBytes.merge(stream, (long) page.getSizeBytes(), Long::sum);
      }
      if (isInOtherSite(node)) {
        query.getCounters().add(channel.planNodeId(), Counter.WIDE_AREA_BYTES, page.getSizeBytes());
        unsentBytes.addAndGet(page.getSizeBytes());
        service.submitPage(
            topology.getSiteOf(node),
            page.getSizeBytes(),
            countSiteSenders(channel),
            () -> {
              unsentBytes.addAndGet(-page.getSizeBytes());
              return query.hasEnded() ? null : query.sendRequest(node, data);
            });
      } else {
        var _ = query.sendRequest(node, data);
      }
    }
  }

  private int countSiteSenders(Channel channel) {
    return siteSenderCountsByChannel.computeIfAbsent(
        channel.id(),
        _ -> (int) channel.senders().stream().filter(node -> !isInOtherSite(node)).count());
  }

  /** Sends all {@code pages} of a channel with one sender, and its end. */
  void sendChannel(Channel channel, PageSource pages, Waiter waiter) {
    PageTotal total = PageTotal.ZERO;
    for (Page page = pages.readPage(); page != null; page = pages.readPage()) {
      sendPage(channel, channel.receivers().getFirst(), 0, page, waiter);
      total = total.add(PageTotal.of(page));
    }
    for (NodeId receiver : channel.receivers()) {
      var _ = query.sendRequest(receiver, new TaskRequest.End(query.getId(), channel.id(), total));
    }
  }

  /** Passes a page of a broadcast on to the other receivers in this site. */
  void relayPage(Channel channel, Page page) {
    TaskRequest.Data data = new TaskRequest.Data(query.getId(), channel.id(), null, 0, page);
    for (NodeId receiver : channel.receivers()) {
      if (!receiver.equals(self) && !isInOtherSite(receiver)) {
        var _ = query.sendRequest(receiver, data);
      }
    }
  }

  synchronized void addCredit(TaskRequest.Credit credit) {
    outstandingBytes.merge(
        new StreamId(credit.channelId(), credit.receiver()), -credit.bytes(), Long::sum);
    notifyAll();
  }

  /** Returns one receiver per site. Different senders choose different ones. */
  private List<NodeId> listRelays(Channel channel) {
    return relaysByChannel.computeIfAbsent(
        channel.id(),
        _ ->
            channel.receivers().stream()
                .collect(
                    Collectors.groupingBy(topology::getSiteOf, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(nodes -> nodes.contains(self) ? self : nodes.get(self.value() % nodes.size()))
                .toList());
  }
}
