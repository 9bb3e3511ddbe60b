package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlLogicRunner;
import dev.muro.testpg.PostgresServer;
import java.net.JarURLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares a seeded sample of the sqllogictest corpus with PostgreSQL. */
class SqlLogicTest {
  private static final int FILE_COUNT = Integer.getInteger("muro.fileCount", 50);
  private static final int QUERIES_PER_FILE = Integer.getInteger("muro.queriesPerFile", 100);
  private static final int SERVER_COUNT = 4;

  private final Map<SqlLogicRunner.Outcome, Integer> counts = new ConcurrentHashMap<>();
  private final Queue<String> differences = new ConcurrentLinkedQueue<>();

  @Test
  void agreesWithPostgres(@TempDir Path directory) throws Exception {
    JarURLConnection jar =
        (JarURLConnection) getClass().getResource("/test/select1.test").openConnection();
    try (ZipFile corpus = jar.getJarFile();
        ExecutorService executor = Executors.newFixedThreadPool(SERVER_COUNT)) {
      List<String> names =
          new ArrayList<>(
              corpus.stream()
                  .map(ZipEntry::getName)
                  .filter(name -> name.endsWith(".test"))
                  .sorted()
                  .toList());
      Collections.shuffle(names, new Random(Long.getLong("muro.seed", 1)));
      // The five select files have the correlated subqueries, so every sample includes them.
      names.sort(Comparator.comparing(name -> !name.startsWith("test/select")));
      Queue<String> pending = new ConcurrentLinkedQueue<>(names.subList(0, FILE_COUNT));
      List<Future<Void>> results = new ArrayList<>();
      for (int index = 0; index < SERVER_COUNT; index++) {
        TestCluster cluster = new TestCluster(directory.resolve("cluster-" + index), 1);
        results.add(executor.submit(() -> runFiles(cluster, corpus, pending)));
      }
      for (Future<Void> result : results) {
        result.get();
      }
    }
    System.out.println("sqllogictest: " + new TreeMap<>(counts));
    assertThat(differences).isEmpty();
    assertThat(counts.get(SqlLogicRunner.Outcome.EQUAL))
        .isGreaterThan(FILE_COUNT * QUERIES_PER_FILE / 2);
  }

  private Void runFiles(TestCluster cluster, ZipFile corpus, Queue<String> pending)
      throws Exception {
    try (cluster;
        PostgresServer server = PostgresServer.start();
        SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(0)) {
      SqlLogicRunner runner = new SqlLogicRunner(postgres, muro, this::recordOutcome);
      for (String name = pending.poll(); name != null; name = pending.poll()) {
        runner.runFile(
            new String(
                corpus.getInputStream(corpus.getEntry(name)).readAllBytes(),
                StandardCharsets.UTF_8),
            QUERIES_PER_FILE,
            new Random(name.hashCode()));
        System.out.println("after " + name + ": " + new TreeMap<>(counts));
      }
    }
    return null;
  }

  private void recordOutcome(SqlLogicRunner.Outcome outcome, String description) {
    counts.merge(outcome, 1, Integer::sum);
    if (outcome == SqlLogicRunner.Outcome.WRONG_ANSWER
        || outcome == SqlLogicRunner.Outcome.FAILED_ONLY_IN_MURO) {
      differences.add(outcome + " " + description);
    }
  }
}
