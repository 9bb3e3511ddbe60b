package dev.muro.jobs;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.Transactions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads and writes job records and their fences in the system group. Reads and commits block. */
final class JobStore {
  static final Bytes FENCE_PREFIX = createPrefix("job-fence ");
  static final Bytes MARKER_PREFIX = createPrefix("job-marker ");
  static final Bytes COUNTER_KEY = createPrefix("job-counter");
  private static final Bytes RECORD_PREFIX = createPrefix("job ");
  private static final int MAX_RECORD_BYTES = 4 << 20;
  private static final int PAGE_ROWS = 1024;

  private final KvClient client;

  /** The states of a record before and after a committed transaction. */
  record Update(JobRecord previous, JobRecord current) {}

  JobStore(KvClient client) {
    this.client = client;
  }

  /** Returns all records in the order of their identifiers. */
  List<JobRecord> listJobs() {
    return scanJobs(this::readFresh);
  }

  /** As above, and locks them for {@code transaction}. */
  static List<JobRecord> listJobs(KvTransaction transaction) {
    return scanJobs(scan -> Futures.await(transaction.read(List.of(scan))).getFirst());
  }

  private static List<JobRecord> scanJobs(Function<ReadRequest, ReadResult> reader) {
    List<JobRecord> jobs = new ArrayList<>();
    Span remainder = Span.ofPrefix(RECORD_PREFIX);
    while (remainder != null) {
      ReadResult page =
          reader.apply(new ReadRequest.Scan(remainder, false, PAGE_ROWS, MAX_RECORD_BYTES));
      page.rows().forEach(row -> jobs.add(JobRecord.CODEC.decode(row.value())));
      remainder = page.resumeSpan();
    }
    return jobs;
  }

  Optional<JobRecord> findJob(long jobId) {
    return decodeRecord(readFresh(new ReadRequest.Get(createKey(jobId))));
  }

  /** Commits what {@code change} makes of the locked record. Fails with 42704 if there is none. */
  Update updateJob(long jobId, BiFunction<JobRecord, KvTransaction, JobRecord> change) {
    return runTransaction(
        transaction -> {
          JobRecord previous = lockJob(transaction, jobId);
          JobRecord current = change.apply(previous, transaction);
          writeJob(transaction, previous.getFence(), current);
          return new Update(previous, current);
        });
  }

  /** Returns the locked record, or fails with 42704. */
  static JobRecord lockJob(KvTransaction transaction, long jobId) {
    List<ReadRequest> read = List.of(new ReadRequest.Get(createKey(jobId)));
    return decodeRecord(Futures.await(transaction.readForUpdate(read)).getFirst())
        .orElseThrow(() -> createUndefinedJob(jobId));
  }

  /** Writes {@code job}, and replaces {@code previousFence} if the epoch has changed. */
  static void writeJob(KvTransaction transaction, @Nullable JobFence previousFence, JobRecord job) {
    Bytes value = JobRecord.CODEC.encode(job);
    if (value.length() > MAX_RECORD_BYTES && job.progress().error() == null) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the record of job %d has %d bytes, above the limit of %d"
              .formatted(job.id(), value.length(), MAX_RECORD_BYTES));
    }
    transaction.put(createKey(job.id()), value);
    if (!job.getFence().equals(previousFence)) {
      if (previousFence != null) {
        transaction.delete(previousFence.createKey());
      }
      if (job.state().isOwned()) {
        transaction.put(job.getFence().createKey(), Bytes.of(1));
      }
    }
  }

  void deleteJobs(List<JobRecord> finishedJobs) {
    runTransaction(
        transaction -> {
          finishedJobs.forEach(job -> transaction.delete(createKey(job.id())));
          return true;
        });
  }

  /**
   * Returns an identifier from {@link JobService#FIRST_GENERATED_ID} on that no other commit gets.
   */
  static long allocateId(KvTransaction transaction) {
    Bytes stored =
        Futures.await(transaction.readForUpdate(List.of(new ReadRequest.Get(COUNTER_KEY))))
            .getFirst()
            .getValue();
    long id = stored == null ? JobService.FIRST_GENERATED_ID : new BytesReader(stored).readLong();
    transaction.put(COUNTER_KEY, new BytesWriter().writeLong(id + 1).toBytes());
    return id;
  }

  <T> T runTransaction(Function<KvTransaction, T> body) {
    return Transactions.runWithRetries(client, KvClient.ANY_SCHEMA_VERSION, body).value();
  }

  static MuroException createUndefinedJob(long jobId) {
    return new MuroException(SqlState.UNDEFINED_OBJECT, "job " + jobId + " does not exist");
  }

  ReadResult readFresh(ReadRequest request) {
    try (KvSnapshot snapshot = client.beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
      return Futures.await(snapshot.read(List.of(request))).getFirst();
    }
  }

  private static Optional<JobRecord> decodeRecord(ReadResult result) {
    return Optional.ofNullable(result.getValue()).map(JobRecord.CODEC::decode);
  }

  private static Bytes createKey(long jobId) {
    return new BytesWriter().writeRaw(RECORD_PREFIX).writeLong(jobId).toBytes();
  }

  /** Returns a prefix in key space 1, which holds the system group's named keys. */
  static Bytes createPrefix(String name) {
    return new BytesWriter().writeInt(1).writeRaw(Bytes.ofUtf8(name)).toBytes();
  }
}
