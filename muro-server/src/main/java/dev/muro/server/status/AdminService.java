package dev.muro.server.status;

import dev.muro.allocator.FragmentView;
import dev.muro.allocator.moves.MoveRecord;
import dev.muro.allocator.search.CapacityPlan;
import dev.muro.common.ClusterTopology;
import dev.muro.jobs.JobRecord;
import dev.muro.planner.workload.StatementSummary;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The state of the cluster for operators. The system views, the console and the CLI all read it
 * here. Thread-safe; methods block, and fail with 57P03 if they need an unavailable system group.
 * Callers check privileges.
 */
public interface AdminService {
  /** Asks all nodes for their state and load. */
  ClusterOverview fetchOverview();

  /** Returns the fragments of all tables, indexes and sequences. It asks no group. */
  List<FragmentView.Part> listFragments();

  /** Returns the nodes whose changes of the fragments this node may have missed. It asks none. */
  List<String> listUnreachableNodeNames();

  /** Returns the rows, copies and sizes of {@code fragments}. */
  List<FragmentView.Row> describeFragments(List<FragmentView.Part> fragments);

  /** Returns the name of the table of each index, by the index's name. */
  Map<String, String> mapIndexOwners();

  /** Returns the retained moves, oldest first. */
  List<MoveRecord> listMoves();

  /**
   * Returns by site name the sums over each node's {@code maxCountPerNode} statements with the most
   * elapsed time.
   */
  Gathered<Map<String, List<StatementSummary>>> listStatementsBySite(int maxCountPerNode);

  /**
   * Returns the latest plan of {@code fingerprint} at a node of {@code siteName}, or nothing if
   * none has it cached.
   */
  List<String> explainStatement(long fingerprint, String siteName);

  /**
   * Returns the sessions of the nodes that answer.
   *
   * @param controlsUser whether the reader may see the statements of the user with an identifier
   */
  Gathered<List<SessionInfo>> listSessions(boolean includesIdle, IntPredicate controlsUser);

  /** Cancels or terminates a session. Returns false if there is none. */
  boolean signalSession(int processId, boolean terminates);

  List<JobRecord> listJobs();

  /** What an operator can do to a job. */
  enum JobCommand {
    PAUSE,
    RESUME,
    CANCEL
  }

  /** Fails as the procedures {@code pause_job}, {@code resume_job} and {@code cancel_job} do. */
  void controlJob(long jobId, JobCommand command);

  /** Asks the allocator how far the rate of each site with requests can rise. */
  List<CapacityPlan.Headroom> listHeadrooms();

  ClusterTopology getTopology();
}
