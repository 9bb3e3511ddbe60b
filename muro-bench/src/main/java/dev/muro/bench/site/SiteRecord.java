package dev.muro.bench.site;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import dev.muro.bench.check.BankState;
import dev.muro.bench.check.Update;
import dev.muro.bench.driver.Completion;
import dev.muro.bench.outage.OutageTimeline;
import dev.muro.bench.report.BenchReport;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one site's generator sent, received and measured. Times are on its own clock.
 *
 * @param measurementStartNanos the same instant at all sites, within the clocks' error
 * @param report its latencies cover this site only, and its check only the answers that need no
 *     other site's history
 * @param outageEvents null unless the site saw an outage
 * @param states the bank before and after the run; empty except at the head office
 */
public record SiteRecord(
    int formatVersion,
    ClockOffset clock,
    long measurementStartNanos,
    BenchReport report,
    OutageTimeline.@Nullable Events outageEvents,
    List<long[]> completionChunks,
    List<Update> updates,
    List<byte[]> readChunks,
    List<BankState.Content> states) {
  public static final int FORMAT_VERSION = 2;

  private static final ObjectMapper MAPPER =
      SmileMapper.builder().disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT).build();

  public static SiteRecord read(Path directory, String siteName) throws IOException {
    File file = resolveFile(directory, siteName);
    SiteRecord record = MAPPER.readValue(file, SiteRecord.class);
    if (record.formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d, expected %d"
              .formatted(file, record.formatVersion, FORMAT_VERSION));
    }
    return record;
  }

  public void write(Path directory, String siteName) throws IOException {
    MAPPER.writeValue(resolveFile(directory, siteName), this);
  }

  private static File resolveFile(Path directory, String siteName) {
    return directory.resolve(siteName + ".record").toFile();
  }

  /** Passes on the completions with intended times that count from the start of the measurement. */
  public void replayCompletions(Consumer<Completion> consumer) {
    CompletionLog.replayChunks(completionChunks, -measurementStartNanos, consumer);
  }
}
