package dev.muro.server.admin;

import dev.muro.jobs.JobService;
import dev.muro.server.scrub.ScrubJob;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The procedures that control jobs. */
final class JobProcedures {
  private JobProcedures() {}

  static List<ProcedureDefinition> defineProcedures(JobService jobs) {
    return List.of(
        defineControl("pause_job", jobs::pauseJob),
        defineControl("resume_job", jobs::resumeJob),
        defineControl("cancel_job", jobs::cancelJob),
        new ProcedureDefinition(
                "start_scrub",
                _ -> List.<@Nullable Object[]>of(new Object[] {ScrubJob.startScrub(jobs)}))
            .addColumn("job_id", SqlType.INT8));
  }

  private static ProcedureDefinition defineControl(String name, LongConsumer control) {
    return ProcedureDefinition.ofCommand(
            name, arguments -> control.accept(arguments.getValue("job_id", Long.class)))
        .addParameter("job_id", SqlType.INT8);
  }
}
