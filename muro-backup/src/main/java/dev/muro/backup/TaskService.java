package dev.muro.backup;

import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import dev.muro.common.Codec;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.jobs.Timers;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Sends {@link BackupTask}s, and runs those that this node receives. Thread-safe. */
final class TaskService {
  /** A node runs this many tasks at a time, beside one of an archive. It refuses more. */
  static final int MAX_UNTRACKED_TASKS = 2;

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final BackupContext context;

  private final Rpc<BackupTask, BackupTask.Result> rpc;
  private final Semaphore archivePermit = new Semaphore(1);
  private final Semaphore otherPermits = new Semaphore(MAX_UNTRACKED_TASKS);

  TaskService(BackupContext context, Executor executor) {
    this.context = context;

    rpc =
        new Rpc<>(
            context.environment(),
            context.transport(),
            Service.BACKUP,
            Codec.of(BackupTask.class),
            Codec.of(BackupTask.Result.class));
    rpc.serve((_, task) -> CompletableFuture.supplyAsync(() -> runTask(task), executor));
  }

  CompletableFuture<BackupTask.Result> sendTask(NodeId node, BackupTask task) {
    return rpc.call(node, task, TrafficClass.QUERY, TIMEOUT.toNanos());
  }

  /** Returns the result of {@code call}, or fails with 57P03 once {@code node} is unreachable. */
  BackupTask.Result awaitResult(NodeId node, CompletableFuture<BackupTask.Result> call) {
    return Timers.awaitResponse(context.environment(), context.transport(), node, call);
  }

  private BackupTask.Result runTask(BackupTask task) {
    Semaphore permits =
        task instanceof BackupTask.Export export && export.tracksChanges()
            ? archivePermit
            : otherPermits;
    if (!permits.tryAcquire()) {
      throw new MuroException(
          SqlState.INSUFFICIENT_RESOURCES, "the node still runs an earlier backup task");
    }
    try (BackupRepository repository = context.openRepository(task.location())) {
      return switch (task) {
        case BackupTask.Export export ->
            new SpanExporter(context, repository, export).exportSpans();
        case BackupTask.Import(_, DataFile file, long schemaVersion) -> {
          VersionWriter writer = new VersionWriter(context.getClient(), schemaVersion);
          repository.readVersions(file, writer::addVersion);
          writer.awaitCommits();
          yield BackupTask.Result.EMPTY;
        }
      };
    } finally {
      permits.release();
    }
  }
}
