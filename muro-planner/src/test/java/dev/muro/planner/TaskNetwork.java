package dev.muro.planner;

import dev.muro.common.Codec;
import dev.muro.common.NodeId;
import dev.muro.exec.distributed.TaskRequest;
import dev.muro.exec.distributed.TaskResponse;
import dev.muro.exec.distributed.TaskTransport;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Carries encoded task requests between the nodes of a {@link TestCluster}, with faults. */
final class TaskNetwork {
  /** A request on its way. */
  record Message(NodeId source, NodeId destination, TaskRequest request) {}

  private static final Codec<TaskRequest> REQUESTS = Codec.of(TaskRequest.class);
  private static final Codec<TaskResponse> RESPONSES = Codec.of(TaskResponse.class);

  /** Returns the request to deliver, which it may change, when it is to be delivered. */
  volatile Function<Message, CompletableFuture<TaskRequest>> interceptor = TaskNetwork::deliverNow;

  /** Selects the requests that are handled, but whose responses are lost. */
  volatile BiPredicate<NodeId, TaskRequest> losesResponse = (_, _) -> false;

  /** Sees each response, with the node that sends it. */
  volatile BiConsumer<NodeId, TaskResponse> responseObserver = (_, _) -> {};

  /** Nodes that exchange no messages. Only {@code Finish} reaches them, to release their memory. */
  final Set<NodeId> deadNodes = ConcurrentHashMap.newKeySet();

  private final Map<NodeId, Function<TaskRequest, CompletableFuture<TaskResponse>>> handlers =
      new ConcurrentHashMap<>();

  static CompletableFuture<TaskRequest> deliverNow(Message message) {
    return CompletableFuture.completedFuture(message.request());
  }

  TaskTransport createTransport(NodeId node) {
    return new TaskTransport() {
      @Override
      public void serve(Function<TaskRequest, CompletableFuture<TaskResponse>> handler) {
        handlers.put(node, handler);
      }

      @Override
      public CompletableFuture<TaskResponse> send(NodeId destination, TaskRequest request) {
        return interceptor
            .apply(new Message(node, destination, request))
            .thenCompose(delivered -> deliverRequest(node, destination, delivered));
      }
    };
  }

  private CompletableFuture<TaskResponse> deliverRequest(
      NodeId source, NodeId destination, TaskRequest request) {
    boolean isCut = deadNodes.contains(source) || deadNodes.contains(destination);
    CompletableFuture<TaskResponse> failure =
        CompletableFuture.failedFuture(new IllegalStateException("response was lost"));
    if (isCut && !(request instanceof TaskRequest.Finish)) {
      return failure;
    }
    boolean isLost = isCut || losesResponse.test(destination, request);
    CompletableFuture<TaskResponse> response =
        handlers.get(destination).apply(REQUESTS.decode(REQUESTS.encode(request)));
    BiConsumer<NodeId, TaskResponse> observer = responseObserver;
    var _ = response.thenAccept(each -> observer.accept(destination, each));
    return isLost ? failure : response.thenApply(each -> RESPONSES.decode(RESPONSES.encode(each)));
  }
}
