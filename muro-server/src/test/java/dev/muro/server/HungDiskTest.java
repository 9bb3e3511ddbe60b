package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HungDiskTest {
  private final CompletableFuture<Void> diskResumed = new CompletableFuture<>();

  @Test
  void loggingDoesNotWaitForItsFile() throws Exception {
    BlockingQueue<Integer> written = new LinkedBlockingQueue<>();
    OutputStream file =
        new OutputStream() {
          @Override
          public void write(int value) {
            diskResumed.join();
            written.add(value);
          }
        };
    OutputStream log = new AsyncLogStream(new PrintStream(file, false, StandardCharsets.UTF_8));
    // More writes than the queue holds.
    for (int count = 0; count < 10_000; count++) {
      log.write(new byte[] {1, 2});
    }
    diskResumed.complete(null);
    assertThat(List.of(written.take(), written.take())).containsExactly(1, 2);
  }

  @Test
  void pagesAnswerWhileTheNodeLoopIsBlocked(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1);
        HttpClient client = HttpClient.newHttpClient()) {
      cluster.getNode(0).getLoop().execute(diskResumed::join);
      try {
        for (var page : Map.of("/health", 503, "/ready", 503, "/metrics", 200).entrySet()) {
          HttpRequest request =
              HttpRequest.newBuilder(
                      URI.create("http://127.0.0.1:" + cluster.getHttpPort(0) + page.getKey()))
                  .timeout(Duration.ofSeconds(20))
                  .build();
          assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
              .as(page.getKey())
              .isEqualTo(page.getValue());
        }
      } finally {
        diskResumed.complete(null);
      }
    }
  }
}
