package dev.muro.check.workload;

import dev.muro.check.history.Call;
import dev.muro.check.history.ListStep;
import dev.muro.check.history.ListStep.Append;
import dev.muro.check.history.Operation.ListTransaction;
import dev.muro.check.workload.Session.Request;
import dev.muro.check.workload.Session.Result;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Transactions that read lists and append to them. Thread-safe. */
final class ListWorkload {
  /**
   * Few lists are in use at a time, so transactions conflict; the window moves, so none is long.
   */
  private static final int WINDOW_SIZE = 12;

  private static final int APPENDS_PER_WINDOW_STEP = 24;
  private static final int MAX_STATEMENTS = 4;
  private static final int RANGE_SIZE = 4;
  private static final Duration MAX_BLOCK_PAUSE = Duration.ofMillis(200);

  /** A statement that performs its one append, or else reads the sorted {@code readKeys}. */
  private record Statement(Request request, List<Append> appends, List<Long> readKeys) {}

  private final AtomicLongArray appendCounts;

  ListWorkload(int regionCount) {
    appendCounts = new AtomicLongArray(regionCount);
  }

  static List<Long> parseElements(String text) {
    return Arrays.stream(text.split(" ")).filter(s -> !s.isEmpty()).map(Long::valueOf).toList();
  }

  /** Runs one statement: an append or a read in {@code region}. */
  ListTransaction runProbe(Session session, long callId, int region, RandomGenerator random) {
    Statement statement =
        random.nextBoolean()
            ? planAppend(region, callId * MAX_STATEMENTS, random)
            : planPointRead(chooseKey(region, random));
    return run(session, callId, 0, List.of(statement), false);
  }

  /** Appends to the shared list and sometimes to one in {@code region}. */
  ListTransaction runSharedAppend(
      Session session, long callId, int region, RandomGenerator random) {
    long element = callId * MAX_STATEMENTS;
    List<Statement> statements =
        List.of(
            planAppendToKey(Schema.SHARED_LIST_KEY, element),
            planAppend(region, element + 1, random));
    return run(session, callId, 0, statements.subList(0, 1 + random.nextInt(2)), false);
  }

  /** Reads the shared list, and sometimes one in {@code region} at the same snapshot. */
  ListTransaction runSharedRead(Session session, long callId, int region, RandomGenerator random) {
    Statement shared = planPointRead(Schema.SHARED_LIST_KEY);
    return random.nextInt(20) > 0
        ? run(session, callId, 0, List.of(shared), false)
        : run(session, callId, 0, List.of(shared, planPointRead(chooseKey(region, random))), true);
  }

  /**
   * Runs a block as a driver without autocommit does: a plain BEGIN, reads in {@code homeRegion},
   * and often then reads in any of {@code regions}. Half of its pauses outlast the block's guards.
   */
  ListTransaction runReadBlock(
      Session session, long callId, int homeRegion, IntSupplier regions, RandomGenerator random) {
    List<Statement> statements = new ArrayList<>();
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      statements.add(planRead(() -> homeRegion, random));
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      statements.add(planRead(regions, random));
    }
    long pauseNanos = random.nextInt(3) == 0 ? random.nextLong(MAX_BLOCK_PAUSE.toNanos()) : 0;
    return run(session, callId, 0, statements, "BEGIN", pauseNanos);
  }

  /** Runs up to four statements, either in one round trip or in one each. */
  ListTransaction runTransaction(
      Session session,
      long callId,
      boolean isReadOnly,
      long maxStalenessMicros,
      IntSupplier regions,
      RandomGenerator random) {
    List<Statement> statements = new ArrayList<>();
    int statementCount = 1 + random.nextInt(MAX_STATEMENTS);
    int appendIndex = isReadOnly ? -1 : random.nextInt(statementCount);
    for (int index = 0; index < statementCount; index++) {
      statements.add(
          index == appendIndex || (!isReadOnly && random.nextInt(3) == 0)
              ? planAppend(regions.getAsInt(), callId * MAX_STATEMENTS + index, random)
              : planRead(regions, random));
    }
    // pgjdbc does not tell which statement of a batch a notice belongs to.
    boolean isInteractive = isReadOnly ? statementCount > 1 : random.nextBoolean();
    return run(session, callId, maxStalenessMicros, statements, isInteractive);
  }

  private static ListTransaction run(
      Session session,
      long callId,
      long maxStalenessMicros,
      List<Statement> statements,
      boolean isInteractive) {
    String begin = hasAppends(statements) ? "BEGIN" : "BEGIN READ ONLY";
    return run(session, callId, maxStalenessMicros, statements, isInteractive ? begin : null, 0);
  }

  private static boolean hasAppends(List<Statement> statements) {
    return statements.stream().anyMatch(statement -> !statement.appends().isEmpty());
  }

  /** Runs a block with {@code pauseNanos} after each statement, unless {@code begin} is null. */
  private static ListTransaction run(
      Session session,
      long callId,
      long maxStalenessMicros,
      List<Statement> statements,
      @Nullable String begin,
      long pauseNanos) {
    boolean hasWrites = hasAppends(statements);
    List<Result> results = new ArrayList<>();
    List<ListStep> steps = new ArrayList<>();
    Call call =
        session.runCall(
            callId,
            maxStalenessMicros,
            () -> {
              if (begin == null && hasWrites) {
                List<Request> requests = statements.stream().map(Statement::request).toList();
                for (Result result : session.commitBatch(requests)) {
                  addSteps(statements.get(results.size()), result, steps);
                  results.add(result);
                }
                return;
              }
              if (begin != null) {
                session.execute(Request.of(begin));
              }
              for (Statement statement : statements) {
                Result result = session.execute(statement.request());
                addSteps(statement, result, steps);
                results.add(result);
                LockSupport.parkNanos(pauseNanos);
              }
              if (hasWrites) {
                session.commit();
              } else if (begin != null) {
                session.execute(Request.of("COMMIT"));
              }
            });
    for (Statement unanswered : statements.subList(results.size(), statements.size())) {
      steps.addAll(unanswered.appends());
    }
    return new ListTransaction(call, maxStalenessMicros, steps);
  }

  private static void addSteps(Statement statement, Result result, List<ListStep> steps)
      throws SQLException {
    if (!statement.appends().isEmpty()) {
      Session.requireRowCount(1, result.getLong(0));
      steps.addAll(statement.appends());
      return;
    }
    List<ListStep> reads = new ArrayList<>();
    for (List<String> row : result.rows()) {
      long key = Long.parseLong(row.get(0));
      reads.add(new ListStep.Read(key, parseElements(row.get(1)), result.staleAsOfMicros()));
    }
    List<Long> keys = reads.stream().map(ListStep::key).sorted().toList();
    if (!keys.equals(statement.readKeys())) {
      throw new SQLException(
          "expected keys %s, got %s".formatted(statement.readKeys(), keys),
          Call.Failure.WRONG_ROW_COUNT);
    }
    steps.addAll(reads);
  }

  private Statement planAppend(int region, long element, RandomGenerator random) {
    long key = chooseKey(region, random);
    appendCounts.incrementAndGet(region);
    return planAppendToKey(key, element);
  }

  private static Statement planAppendToKey(long key, long element) {
    return new Statement(
        Request.of(
            "UPDATE " + Schema.getListTable(key) + " SET elements = elements || ? WHERE id = ?",
            " " + element,
            key),
        List.of(new Append(key, element)),
        List.of());
  }

  private Statement planRead(IntSupplier regions, RandomGenerator random) {
    int region = regions.getAsInt();
    long key = chooseKey(region, random);
    return switch (random.nextInt(4)) {
      case 0 -> {
        long last =
            Math.min(key + RANGE_SIZE, Schema.computeKey(region, Schema.LISTS_PER_REGION)) - 1;
        yield new Statement(
            Request.of(
                "SELECT id, elements FROM muro_check_lists WHERE id BETWEEN ? AND ?", key, last),
            List.of(),
            LongStream.rangeClosed(key, last).boxed().toList());
      }
      case 1 -> {
        long otherKey = chooseKey(regions.getAsInt(), random);
        yield new Statement(
            Request.of(
                "SELECT id, elements FROM muro_check_lists WHERE id IN (?, ?)", key, otherKey),
            List.of(),
            LongStream.of(key, otherKey).distinct().sorted().boxed().toList());
      }
      default -> planPointRead(key);
    };
  }

  private static Statement planPointRead(long key) {
    return new Statement(
        Request.of("SELECT id, elements FROM " + Schema.getListTable(key) + " WHERE id = ?", key),
        List.of(),
        List.of(key));
  }

  private long chooseKey(int region, RandomGenerator random) {
    long index = appendCounts.get(region) / APPENDS_PER_WINDOW_STEP + random.nextInt(WINDOW_SIZE);
    return Schema.computeKey(region, index % Schema.LISTS_PER_REGION);
  }
}
