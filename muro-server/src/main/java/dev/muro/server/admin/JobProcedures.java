package dev.muro.server.admin;

import dev.muro.engine.batch.BatchRequest;
import dev.muro.engine.batch.BatchService;
import dev.muro.jobs.JobService;
import dev.muro.server.scrub.ScrubJob;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The procedures that control jobs. */
final class JobProcedures {
  private JobProcedures() {}

  static List<ProcedureDefinition> defineProcedures(
      JobService jobs, Supplier<BatchService> batches) {
    return List.of(
        ProcedureDefinition.ofCommand(
                "run_batch",
                arguments ->
                    batches
                        .get()
                        .runBatch(
                            new BatchRequest(
                                arguments.getValue("name", String.class),
                                arguments.getValue("query", String.class),
                                arguments.getValue("statement", String.class),
                                arguments.context().getEvaluationContext().getSettings()),
                            arguments.context()))
            .addParameter("name", SqlType.TEXT)
            .addParameter("query", SqlType.TEXT)
            .addParameter("statement", SqlType.TEXT),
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
