package dev.muro.replica.host.lifecycle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol;
import dev.muro.replica.host.admin.AdminProtocol.Request;
import dev.muro.replica.host.admin.AdminProtocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Creates the initial groups on their voters. It is idempotent, and does nothing in a cluster that
 * has already started: it first asks every initial voter whether these groups have had a leader.
 */
public final class Bootstrapper {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final NodeContext context;
  private final Rpc<Request, Response> rpc;
  private final List<GroupRoute> initialRoutes;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  public Bootstrapper(NodeContext context, Rpc<Request, Response> rpc) {
    this.context = context;
    this.rpc = rpc;
    initialRoutes = InitialLayout.createRoutes(context.topology());
  }

  /** Returns a future that completes when each initial group has had a leader. */
  public CompletableFuture<Void> getCompletion() {
    return completion;
  }

  public void runAttempt() {
    if (getUnstartedRoutes().isEmpty()) {
      completion.complete(null);
      return;
    }
    List<NodeId> voters =
        initialRoutes.stream()
            .flatMap(route -> route.descriptor().voters().stream())
            .distinct()
            .toList();
    context
        .loop()
        .onComplete(
            context
                .directory()
                .fetchFromAll(voters)
                .thenCompose(
                    answerCount ->
                        createReplicas(
                            answerCount == voters.size() ? getUnstartedRoutes() : List.of())),
            (_, _) -> context.schedule(RETRY_DELAY_NANOS, this::runAttempt));
  }

  private CompletableFuture<Void> createReplicas(List<GroupRoute> routes) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (GroupRoute route : routes) {
      Request request = new AdminProtocol.Bootstrap(route.getGroupId());
      for (NodeId voter : route.descriptor().voters()) {
        calls.add(rpc.call(voter, request, TrafficClass.FOREGROUND, REQUEST_TIMEOUT_NANOS));
      }
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
  }

  private List<GroupRoute> getUnstartedRoutes() {
    return initialRoutes.stream()
        .filter(
            initial -> {
              GroupRoute newest = context.directory().findNewestOrSuccessor(initial.getGroupId());
              return newest == null || !InitialLayout.hasStarted(newest);
            })
        .toList();
  }
}
