package dev.muro.subscription;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.access.AccessControl;
import dev.muro.common.ClusterFeature;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.jobs.JobRecord;
import dev.muro.jobs.JobService;
import dev.muro.jobs.JobState;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.sql.ast.AccessChange;
import dev.muro.sql.ast.PublicationChange;
import dev.muro.sql.ast.SubscriptionStatement;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Creates, changes and drops subscriptions; see docs/guide/migration.md. A subscription is a job
 * and no part of the catalog, so a restored backup never consumes its slot. Thread-safe.
 */
public final class SubscriptionService {
  private final SubscriptionContext context;
  private final JobService jobs;

  /** Lets this node run subscriptions. */
  public SubscriptionService(SubscriptionContext context) {
    this.context = context;
    jobs = context.jobs();
    jobs.registerType(SubscriptionJob.KIND, new SubscriptionJob(context));
  }

  public List<SubscriptionStatus> listSubscriptions() {
    return streamJobs()
        .map(job -> SubscriptionStatus.of(job, context.environment().clock().getWallNanos()))
        .toList();
  }

  private Stream<JobRecord> streamJobs() {
    return jobs.listJobs().stream()
        .filter(job -> job.kind().equals(SubscriptionJob.KIND) && !job.state().isFinished());
  }

  /** Runs {@code statement}, for a superuser. Blocks. */
  public void applyStatement(SubscriptionStatement statement, StatementContext session) {
    context
        .services()
        .catalogStore()
        .getTopology()
        .requireActive(ClusterFeature.LOGICAL_REPLICATION);
    String name = statement.name();
    JobRecord job =
        streamJobs().filter(candidate -> candidate.name().equals(name)).findFirst().orElse(null);
    String absence = "subscription \"" + name + "\" does not exist";
    if (job != null) {
      changeSubscription(job, statement.change(), session);
    } else if (statement.change() instanceof SubscriptionStatement.Create create) {
      createSubscription(name, create, session);
    } else if (statement.change().equals(new SubscriptionStatement.Drop(true))) {
      session.reportNotice(SqlState.SUCCESSFUL_COMPLETION.getCode(), absence + ", skipping");
    } else {
      throw new MuroException(SqlState.UNDEFINED_OBJECT, absence);
    }
  }

  private void createSubscription(
      String name, SubscriptionStatement.Create create, StatementContext session) {
    SubscriptionOptions options =
        SubscriptionOptions.ofDefinition(
            create.options(), "connect", "create_slot", "enabled", "slot_name", "copy_data");
    boolean connects = options.getBoolean("connect", true);
    String slotName = options.getSlotName(name);
    String conflict = connects ? "slot_name = NONE" : "connect = false";
    boolean createsSlot =
        options.getDependentBoolean("create_slot", connects && slotName != null, conflict);
    boolean isEnabled =
        options.getDependentBoolean("enabled", connects && slotName != null, conflict);
    boolean copiesData = options.getDependentBoolean("copy_data", connects, conflict);
    Subscription subscription =
        new Subscription(
            parseConnection(create.connection()),
            create.publications().stream().distinct().toList(),
            slotName,
            CurrentRole.getId(session.getEvaluationContext()),
            List.of(),
            0,
            1,
            0);
    if (connects) {
      subscription = subscription.withTables(fetchTables(name, subscription), copiesData);
    }
    // The job comes first, so that DROP SUBSCRIPTION finds the slot whatever fails next.
    long jobId =
        jobs.createPausedJob(SubscriptionJob.KIND, name, Subscription.CODEC.encode(subscription))
            .orElseThrow(() -> createDuplicateError(name))
            .id();
    if (createsSlot) {
      createSlot(jobId, name, subscription);
    }
    if (isEnabled) {
      jobs.resumeJob(jobId);
    }
  }

  private void createSlot(long jobId, String name, Subscription subscription) {
    try {
      var _ =
          callSource(
              name,
              subscription,
              source -> {
                source.createSlot(requireNonNull(subscription.slotName()));
                return true;
              });
    } catch (MuroException e) {
      // After these errors the source may have created the slot.
      if (e.getSqlState() != SqlState.CONNECTION_FAILURE
          && e.getSqlState() != SqlState.QUERY_CANCELED) {
        removeJob(jobId);
      }
      throw e;
    }
  }

  private void changeSubscription(
      JobRecord job, SubscriptionStatement.Change change, StatementContext session) {
    switch (change) {
      case SubscriptionStatement.Create _ -> throw createDuplicateError(job.name());
      case SubscriptionStatement.Drop _ -> dropSubscription(job);
      case SubscriptionStatement.AlterPublications alter -> alterPublications(job, alter);
      case SubscriptionStatement.SetEnabled(boolean isEnabled) -> {
        if (!isEnabled) {
          jobs.pauseJob(job.id());
        } else if (Subscription.of(job).slotName() == null) {
          throw createMissingSlotError();
        } else {
          jobs.resumeJob(job.id());
        }
      }
      case SubscriptionStatement.SetConnection(String text) -> {
        ConnectionString connection = parseConnection(text);
        changeDefinition(
            job.id(), current -> current.withSource(connection, current.publications()));
      }
      case SubscriptionStatement.SetOptions(var values) -> {
        String slotName =
            SubscriptionOptions.ofDefinition(values, "slot_name")
                .getSlotName(Subscription.of(job).slotName());
        if (slotName == null && job.state() == JobState.RUNNING) {
          throw new MuroException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "cannot set slot_name = NONE for an enabled subscription");
        }
        changeDefinition(job.id(), current -> current.withSlotName(slotName));
      }
      case SubscriptionStatement.Skip(var values) -> {
        String text = SubscriptionOptions.of(values, "lsn").values().get("lsn");
        long lsn = "none".equals(text) ? 0 : SourceConnection.parseLsn(text);
        if (lsn != 0 && lsn < SubscriptionProgress.of(job).lsn()) {
          throw new MuroException(
              SqlState.INVALID_PARAMETER_VALUE,
              "the transaction with LSN " + text + " is already applied");
        }
        changeDefinition(job.id(), current -> current.withSkippedLsn(lsn));
      }
      case SubscriptionStatement.SetOwner(var owner) -> {
        int ownerId = resolveOwnerId(owner, session.getEvaluationContext());
        changeDefinition(job.id(), current -> current.withOwnerId(ownerId));
      }
    }
  }

  private int resolveOwnerId(AccessChange.RoleName owner, EvaluationContext session) {
    AccessControl access = AccessControl.of(context.fetchCatalog());
    int ownerId =
        owner.isKeyword()
            ? CurrentRole.getId(session)
            : access.getRole(owner.name(), session.getSettings()).id();
    if (!access.isSuperuser(ownerId)) {
      throw new MuroException(
          SqlState.INSUFFICIENT_PRIVILEGE, "the owner of a subscription must be a superuser");
    }
    return ownerId;
  }

  private void alterPublications(JobRecord job, SubscriptionStatement.AlterPublications alter) {
    SubscriptionOptions options = SubscriptionOptions.of(alter.options(), "refresh", "copy_data");
    Subscription subscription = Subscription.of(job);
    Set<String> names =
        new LinkedHashSet<>(
            alter.action() == PublicationChange.Action.SET
                ? List.of()
                : subscription.publications());
    for (String name : alter.publications()) {
      if (!(alter.action() == PublicationChange.Action.DROP
          ? names.remove(name)
          : names.add(name))) {
        throw new MuroException(
            alter.action() == PublicationChange.Action.DROP
                ? SqlState.UNDEFINED_OBJECT
                : SqlState.DUPLICATE_OBJECT,
            "cannot %s publication \"%s\": the subscription has %s"
                .formatted(alter.action().name().toLowerCase(Locale.ROOT), name, names));
      }
    }
    if (names.isEmpty()) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE, "cannot drop all publications from a subscription");
    }
    List<String> publications = List.copyOf(names);
    boolean copiesData = options.getBoolean("copy_data", true);
    SourceConnection.PublishedTables tables =
        options.getBoolean("refresh", true)
            ? fetchTables(
                job.name(), subscription.withSource(subscription.connection(), publications))
            : null;
    changeDefinition(
        job.id(),
        current ->
            (tables == null ? current : current.withTables(tables, copiesData))
                .withSource(current.connection(), publications));
  }

  private void dropSubscription(JobRecord job) {
    Subscription subscription = Subscription.of(job);
    String slotName = subscription.slotName();
    if (slotName != null) {
      jobs.pauseJob(job.id());
      try {
        var _ =
            callSource(
                job.name(),
                subscription,
                source -> {
                  source.dropSlot(slotName);
                  return true;
                });
      } catch (MuroException e) {
        throw new MuroException(
            e.getSqlState(),
            "the subscription is disabled, but its slot \"%s\" was not dropped; SET (slot_name = NONE) gives the slot up: %s"
                .formatted(slotName, e.getMessage()));
      }
    }
    removeJob(job.id());
  }

  private void removeJob(long jobId) {
    changeDefinition(jobId, current -> current.withSlotName(null));
    jobs.cancelJob(jobId);
    var _ = jobs.awaitFinalRecord(jobId);
  }

  /** Returns the published tables, or fails with 42P01 if this cluster lacks one. */
  private SourceConnection.PublishedTables fetchTables(String name, Subscription subscription) {
    SourceConnection.PublishedTables tables =
        callSource(name, subscription, source -> source.listTables(subscription.publications()));
    Catalog catalog = context.fetchCatalog();
    tables.namesByOid().values().forEach(table -> TargetTable.resolve(catalog, table));
    return tables;
  }

  /** Runs {@code call} on another thread, so that the client can cancel its statement. */
  private <T> T callSource(
      String name, Subscription subscription, Function<SourceConnection, T> call) {
    CompletableFuture<SourceConnection> connection =
        CompletableFuture.supplyAsync(
            () -> new SourceConnection(name, subscription.connection(), context.secrets()),
            context.executor());
    try {
      return Futures.await(connection.thenApplyAsync(call, context.executor()));
    } finally {
      var _ = connection.thenAccept(SourceConnection::close);
    }
  }

  private void changeDefinition(long jobId, UnaryOperator<Subscription> change) {
    jobs.changePayload(
        jobId,
        payload -> Subscription.CODEC.encode(change.apply(Subscription.CODEC.decode(payload))));
  }

  private ConnectionString parseConnection(String text) {
    return ConnectionString.parse(text, context.secrets()::encryptValue);
  }

  private static MuroException createDuplicateError(String name) {
    return new MuroException(
        SqlState.DUPLICATE_OBJECT, "subscription \"" + name + "\" already exists");
  }

  static MuroException createMissingSlotError() {
    return new MuroException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "a subscription without a slot name cannot be enabled");
  }
}
