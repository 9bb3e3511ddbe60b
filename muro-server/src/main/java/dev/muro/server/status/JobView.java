package dev.muro.server.status;

import dev.muro.jobs.JobRecord;
import dev.muro.types.SqlType;
import org.jspecify.annotations.Nullable;

/** Defines {@code muro.jobs}. */
final class JobView {
  private JobView() {}

  static @Nullable String findErrorMessage(JobRecord job) {
    return job.progress().error() == null ? null : job.progress().error().message();
  }

  static ViewDefinition<JobRecord> defineJobs(AdminService admin) {
    return new ViewDefinition<>("jobs", admin::listJobs)
        .addColumn("job_id", SqlType.INT8, JobRecord::id)
        .addColumn("kind", SqlType.TEXT, JobRecord::kind)
        .addColumn("name", SqlType.TEXT, JobRecord::name)
        .addColumn("state", SqlType.TEXT, job -> job.state().getSqlName())
        .addColumn("fraction_completed", SqlType.FLOAT8, job -> job.progress().fractionCompleted())
        .addColumn("error", SqlType.TEXT, JobView::findErrorMessage)
        .addColumn(
            "started_at", SqlType.TIMESTAMPTZ, job -> LayoutViews.toInstant(job.startedAtNanos()))
        .addColumn(
            "finished_at",
            SqlType.TIMESTAMPTZ,
            job -> LayoutViews.toInstant(job.finishedAtNanos()));
  }
}
