package dev.muro.server.status;

import dev.muro.catalog.access.Authorizer;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.Membership;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.NodeInfo;
import dev.muro.common.SqlState;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.pgwire.engine.ClientSession;
import dev.muro.pgwire.engine.LocalSessionDirectory;
import dev.muro.pgwire.engine.SessionDirectory;
import dev.muro.types.CurrentRole;
import dev.muro.types.DateTimes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.PrivilegeAccess;
import dev.muro.types.SqlType;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Defines {@code pg_stat_activity} over all nodes, and forwards signals to a session's node. */
public final class SessionService implements SessionDirectory {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  sealed interface Request {
    record ListSessions() implements Request {}

    record Signal(int processId, boolean terminates) implements Request {}
  }

  record Response(List<ClientSession.Activity> activities, boolean isSignalled) {}

  private final ClusterTopology topology;
  private final LocalSessionDirectory local;
  private final Rpc<Request, Response> rpc;

  /** Starts to answer other nodes, on threads of {@code executor}. */
  public SessionService(
      Environment environment, ClusterTopology topology, Transport transport, Executor executor) {
    this.topology = topology;
    local = new LocalSessionDirectory(Membership.getReusableIndex(environment.nodeId()));
    rpc =
        new Rpc<>(
            environment,
            transport,
            Service.SESSIONS,
            Codec.of(Request.class),
            Codec.of(Response.class));
    rpc.serve(
        (_, request) -> CompletableFuture.supplyAsync(() -> handleRequest(request), executor));
  }

  @Override
  public int allocateProcessId() {
    return local.allocateProcessId();
  }

  @Override
  public void addSession(int processId, ClientSession session) {
    local.addSession(processId, session);
  }

  @Override
  public void removeSession(int processId) {
    local.removeSession(processId);
  }

  @Override
  public boolean signalSession(int processId, boolean terminates) {
    NodeId node = findNode(processId).map(NodeInfo::id).orElse(null);
    return node != null
        && Futures.await(
                rpc.call(
                        node,
                        new Request.Signal(processId, terminates),
                        TrafficClass.FOREGROUND,
                        TIMEOUT_NANOS)
                    .exceptionally(
                        failure -> {
                          throw new MuroException(
                              SqlState.CANNOT_CONNECT_NOW,
                              "cannot reach node "
                                  + topology.getNode(node).name()
                                  + " of PID "
                                  + processId,
                              failure);
                        }))
            .isSignalled();
  }

  ViewDefinition<ClientSession.Activity> defineActivity(Authorizer privileges) {
    return new ViewDefinition<>(
            "pg_catalog", "pg_stat_activity", context -> listVisibleActivities(context, privileges))
        .addColumn("datname", SqlType.TEXT, ClientSession.Activity::database)
        .addColumn("pid", SqlType.INT4, row -> (long) row.processId())
        .addColumn("usename", SqlType.TEXT, ClientSession.Activity::user)
        .addColumn("application_name", SqlType.TEXT, ClientSession.Activity::applicationName)
        .addColumn("backend_start", SqlType.TIMESTAMPTZ, row -> toInstant(row.startMicros()))
        .addColumn(
            "xact_start", SqlType.TIMESTAMPTZ, row -> toInstant(row.transactionStartMicros()))
        .addColumn("query_start", SqlType.TIMESTAMPTZ, row -> toInstant(row.queryStartMicros()))
        .addColumn("state", SqlType.TEXT, ClientSession.Activity::state)
        .addColumn("query", SqlType.TEXT, ClientSession.Activity::query)
        .addColumn("backend_type", SqlType.TEXT, _ -> "client backend")
        .addColumn(
            "node_name",
            SqlType.TEXT,
            row -> findNode(row.processId()).map(NodeInfo::name).orElse(null));
  }

  /**
   * Hides the statements of the sessions that the current role of {@code context} does not control.
   */
  private List<ClientSession.Activity> listVisibleActivities(
      EvaluationContext context, PrivilegeAccess privileges) {
    int roleId = CurrentRole.getId(context);
    return listActivities().stream()
        .map(
            activity ->
                roleId == CurrentRole.BOOTSTRAP_ID
                        || privileges.controlsSessionsOf(roleId, activity.userId())
                    ? activity
                    : activity.hideQuery())
        .toList();
  }

  private Response handleRequest(Request request) {
    return switch (request) {
      case Request.ListSessions _ -> new Response(local.listActivities(), false);
      case Request.Signal(int processId, boolean terminates) ->
          new Response(List.of(), local.signalSession(processId, terminates));
    };
  }

  @Override
  public List<ClientSession.Activity> listActivities() {
    List<CompletableFuture<Response>> responses =
        topology.getNodeIds().stream()
            .map(
                node ->
                    rpc.call(node, new Request.ListSessions(), TrafficClass.QUERY, TIMEOUT_NANOS)
                        .exceptionally(_ -> new Response(List.of(), false)))
            .toList();
    return Futures.await(Futures.collectAll(responses)).stream()
        .flatMap(response -> response.activities().stream())
        .toList();
  }

  private Optional<NodeInfo> findNode(int processId) {
    int index = LocalSessionDirectory.getNodeIndex(processId);
    return topology.getNodes().stream()
        .filter(node -> Membership.getReusableIndex(node.id()) == index)
        .findFirst();
  }

  private static @Nullable Instant toInstant(@Nullable Long epochMicros) {
    return epochMicros == null ? null : DateTimes.toInstant(epochMicros);
  }
}
