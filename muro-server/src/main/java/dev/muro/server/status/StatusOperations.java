package dev.muro.server.status;

import dev.muro.allocator.AllocatorControl;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.net.operator.Operation;
import dev.muro.net.operator.OperatorService;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The operations with which the CLI reads a node's {@link AdminService}. */
public final class StatusOperations {
  private static final int PEAK_CHECK_TIMEOUT_SECONDS = 3;

  public record Request() {}

  /** An unfinished job. */
  public record JobProgress(long id, String kind, String state, double fractionCompleted) {
    public String formatLine() {
      return "%s job %d is %s: %d%%".formatted(kind, id, state, (int) (100 * fractionCompleted));
    }
  }

  public record UnfinishedJobs(List<JobProgress> jobs) {}

  public static final Operation<Request, ClusterOverview> FETCH_OVERVIEW =
      new Operation<>("admin.overview", Codec.of(Request.class), Codec.of(ClusterOverview.class));
  public static final Operation<Request, UnfinishedJobs> LIST_JOBS =
      new Operation<>("admin.jobs", Codec.of(Request.class), Codec.of(UnfinishedJobs.class));

  private StatusOperations() {}

  public static void registerOperations(
      OperatorService operators, AdminService admin, AllocatorControl allocator) {
    operators.register(
        FETCH_OVERVIEW,
        _ -> {
          // Without the system group, the overview itself is what the operator needs.
          CompletableFuture<List<String>> warnings =
              allocator
                  .checkAnnouncedPeaks()
                  .exceptionally(_ -> List.of())
                  .completeOnTimeout(List.of(), PEAK_CHECK_TIMEOUT_SECONDS, TimeUnit.SECONDS);
          return admin.fetchOverview().omitNodes().addWarnings(Futures.await(warnings));
        });
    operators.register(
        LIST_JOBS,
        _ ->
            new UnfinishedJobs(
                admin.listJobs().stream()
                    .filter(job -> !job.state().isFinished())
                    .map(
                        job ->
                            new JobProgress(
                                job.id(),
                                job.kind(),
                                job.state().getSqlName(),
                                job.progress().fractionCompleted()))
                    .toList()));
  }
}
