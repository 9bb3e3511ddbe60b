package dev.muro.replica.host.admin;

import static dev.muro.replica.GroupDescriptor.SYSTEM_GROUP;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupAdminException;
import dev.muro.replica.directory.VoterRecord;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.Request;
import dev.muro.replica.host.admin.AdminProtocol.Response;
import dev.muro.replica.host.admin.AdminProtocol.VoterRecords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Writes and reads {@link VoterRecord}s. Each future fails if the nodes that it needs do not answer
 * in time.
 */
public final class VoterRecordClient {
  private static final long MEMBER_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private final NodeContext context;
  private final Rpc<Request, Response> rpc;
  private final BatchedCall<VoterRecord> writes =
      new BatchedCall<>(AdminProtocol.WriteVoterRecords::new);
  private final BatchedCall<GroupId> reads = new BatchedCall<>(AdminProtocol.ReadVoterRecords::new);

  public VoterRecordClient(NodeContext context, Rpc<Request, Response> rpc) {
    this.context = context;
    this.rpc = rpc;
  }

  /** Completes once every later {@link #readRecord} returns {@code record} or a newer one. */
  public CompletableFuture<?> writeRecord(VoterRecord record) {
    return record.groupId().equals(SYSTEM_GROUP)
        ? callThreeQuarters(new AdminProtocol.WriteSystemRecord(record))
        : writes.addItem(record);
  }

  public CompletableFuture<Optional<VoterRecord>> readRecord(GroupId groupId) {
    CompletableFuture<List<VoterRecord>> records =
        groupId.equals(SYSTEM_GROUP)
            ? callThreeQuarters(new AdminProtocol.ReadSystemRecord())
            : reads.addItem(groupId);
    return records.thenApply(
        all ->
            all.stream()
                .filter(record -> record.groupId().equals(groupId))
                .max(Comparator.comparingLong(VoterRecord::index)));
  }

  /** Any two such sets share half of the members, of which one has a current disk. */
  private CompletableFuture<List<VoterRecord>> callThreeQuarters(Request request) {
    List<NodeId> members = context.topology().getNodeIds();
    List<VoterRecords> answers = new ArrayList<>();
    CompletableFuture<List<VoterRecord>> result = new CompletableFuture<>();
    for (NodeId member : members) {
      context
          .loop()
          .onComplete(
              rpc.call(member, request, TrafficClass.FOREGROUND, MEMBER_TIMEOUT_NANOS),
              (response, failure) -> {
                if (failure == null && !result.isDone()) {
                  // A member that has joined or lost its disk since the write has only the route.
                  context.directory().mergeRoutesFrom(member, response.routes());
                  answers.add((VoterRecords) response.outcome());
                  if (4 * answers.size() >= 3 * members.size()) {
                    result.complete(
                        answers.stream().flatMap(answer -> answer.records().stream()).toList());
                  }
                }
              });
    }
    context.schedule(
        MEMBER_TIMEOUT_NANOS,
        () ->
            result.completeExceptionally(
                new GroupAdminException(
                    GroupAdminException.Reason.UNAVAILABLE,
                    "%d of %d members have answered, but three quarters must"
                        .formatted(answers.size(), members.size()))));
    return result;
  }

  /**
   * Keeps one call to the system group in flight, since all groups of all nodes need one after a
   * restart of the cluster.
   */
  private final class BatchedCall<T> {
    private final Function<List<T>, Request> requestFactory;
    private final List<T> items = new ArrayList<>();
    private CompletableFuture<List<VoterRecord>> nextResult = new CompletableFuture<>();
    private boolean isRunning;

    BatchedCall(Function<List<T>, Request> requestFactory) {
      this.requestFactory = requestFactory;
    }

    CompletableFuture<List<VoterRecord>> addItem(T item) {
      items.add(item);
      if (!isRunning) {
        isRunning = true;
        context.loop().execute(this::sendItems);
      }
      return nextResult;
    }

    private void sendItems() {
      if (items.isEmpty()) {
        isRunning = false;
        return;
      }
      CompletableFuture<List<VoterRecord>> result = nextResult;
      Request request = requestFactory.apply(List.copyOf(items));
      items.clear();
      nextResult = new CompletableFuture<>();
      context
          .loop()
          .onComplete(
              new LeaderCall(context, rpc, request, () -> false).start(),
              (outcome, failure) -> {
                if (failure == null) {
                  result.complete(((VoterRecords) outcome).records());
                } else {
                  result.completeExceptionally(failure);
                }
                sendItems();
              });
    }
  }
}
