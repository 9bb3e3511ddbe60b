package dev.muro.txn.gateway;

import dev.muro.common.Span;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.KeyOwnership;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Implements {@link dev.muro.txn.api.ReadMode.Exclusion}. Confined to the node loop. */
record LockExclusion(GatewayContext gateway, LockOwner owner, BooleanSupplier cancelled) {
  /** Asks all groups in one round, and again after a split or a wound. */
  CompletableFuture<Void> excludeLocks(List<Span> spans) {
    if (cancelled.getAsBoolean()) {
      return CompletableFuture.failedFuture(LockingSession.createCancellation());
    }

    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    KeyOwnership.partitionSpans(gateway.node().getLayout(), spans)
        .forEach(
            (group, owned) ->
                answers.add(
                    sendRequest(
                        new Request.ExcludeExplicitLocks(
                            group, KvClient.ANY_SCHEMA_VERSION, owner.getContender(), owned))));
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ ->
                answers.stream().allMatch(CompletableFuture::resultNow)
                    ? CompletableFuture.completedFuture(null)
                    : excludeLocks(spans));
  }

  /** Returns false if the round must be repeated. */
  private CompletableFuture<Boolean> sendRequest(Request.ExcludeExplicitLocks request) {
    owner.getLockedGroups().add(request.group());
    return gateway
        .callGroup(request, CallOptions.DEFAULT.withCancellation(cancelled))
        .thenApply(
            response ->
                switch (response) {
                  case Response.Done _ -> true;
                  case Response.WrongGroup _, Response.Conflict _ -> false;
                  default -> throw gateway.toException(request.group(), response);
                });
  }
}
