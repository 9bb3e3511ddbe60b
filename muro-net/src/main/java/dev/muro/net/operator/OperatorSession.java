package dev.muro.net.operator;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Member;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** Calls the nodes of one cluster by name. All calls block. Not thread-safe. */
public final class OperatorSession {
  private static final int MAX_CONCURRENT_CALLS = 128;

  /** By node name, in the order of the request: the responses, and why the others gave none. */
  public record Replies<R>(Map<String, R> responses, Map<String, IOException> failures) {
    /** Returns one indented line for each failure, each after a line break. */
    public String formatFailures() {
      return failures.entrySet().stream()
          .map(entry -> "\n  " + entry.getKey() + ": " + entry.getValue().getMessage())
          .collect(Collectors.joining());
    }

    /** Returns the responses, or fails with {@code problem} and the failures if there are any. */
    public Map<String, R> requireAll(String problem) throws IOException {
      if (!failures.isEmpty()) {
        throw new IOException(problem + formatFailures());
      }
      return responses;
    }
  }

  private final OperatorClient client;
  private final Map<String, NodeAddress> addresses;

  /** {@code addresses} maps node names to the addresses at which this host reaches them. */
  public OperatorSession(Map<String, NodeAddress> addresses, String password) {
    this.client = new OperatorClient(password);
    this.addresses = new LinkedHashMap<>(addresses);
  }

  public List<String> listNodeNames() {
    return List.copyOf(addresses.keySet());
  }

  /** Learns the addresses of the members that this session does not know. */
  public void addMembers(Membership membership) {
    for (Member member : membership.listCurrentMembers()) {
      if (member.address() != null) {
        addresses.putIfAbsent(member.name(), member.address());
      }
    }
  }

  /** See {@link OperatorClient#call}. */
  public <Q, R> R call(String nodeName, Operation<Q, R> operation, Q request, Duration timeout)
      throws IOException {
    NodeAddress address = addresses.get(nodeName);
    if (address == null) {
      throw new IOException("the address of node " + nodeName + " is unknown");
    }
    return client.call(address, operation, request, timeout);
  }

  /**
   * Like {@link #callAll}, for an idempotent {@code operation}. It calls the nodes whose calls have
   * timed out once more, since among hundreds of starting nodes some are slow.
   */
  public <Q, R> Replies<R> callAllWithRetry(
      Collection<String> nodeNames, Operation<Q, R> operation, Q request, Duration timeout) {
    Replies<R> first = callAll(nodeNames, operation, request, timeout);
    List<String> slowNames =
        first.failures().entrySet().stream()
            .filter(failure -> failure.getValue().getCause() instanceof SocketTimeoutException)
            .map(Map.Entry::getKey)
            .toList();
    Replies<R> second = callAll(slowNames, operation, request, timeout.multipliedBy(2));
    Replies<R> replies = new Replies<>(new LinkedHashMap<>(), new LinkedHashMap<>());
    for (String name : nodeNames) {
      Replies<R> last = slowNames.contains(name) ? second : first;
      if (last.failures().containsKey(name)) {
        replies.failures().put(name, last.failures().get(name));
      } else {
        replies.responses().put(name, requireNonNull(last.responses().get(name)));
      }
    }
    return replies;
  }

  /** Sends {@code request} to all of {@code nodeNames} in parallel. */
  public <Q, R> Replies<R> callAll(
      Collection<String> nodeNames, Operation<Q, R> operation, Q request, Duration timeout) {
    Map<String, Future<R>> calls = new LinkedHashMap<>();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(MAX_CONCURRENT_CALLS, Thread.ofVirtual().factory())) {
      nodeNames.forEach(
          name -> calls.put(name, executor.submit(() -> call(name, operation, request, timeout))));
    }
    Replies<R> replies = new Replies<>(new LinkedHashMap<>(), new LinkedHashMap<>());
    calls.forEach(
        (name, call) -> {
          switch (call.state()) {
            case SUCCESS -> replies.responses().put(name, call.resultNow());
            case FAILED ->
                replies
                    .failures()
                    .put(
                        name,
                        call.exceptionNow() instanceof IOException failure
                            ? failure
                            : new IOException(call.exceptionNow()));
            case RUNNING, CANCELLED ->
                replies
                    .failures()
                    .put(name, new InterruptedIOException("the call was interrupted"));
          }
        });
    return replies;
  }
}
