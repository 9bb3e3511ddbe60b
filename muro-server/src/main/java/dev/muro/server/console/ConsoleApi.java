package dev.muro.server.console;

import dev.muro.allocator.FragmentView;
import dev.muro.allocator.moves.MoveRecord;
import dev.muro.common.Clock;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.ClientSession;
import dev.muro.replica.GroupRoute;
import dev.muro.server.console.ConsoleLogins.Viewer;
import dev.muro.server.console.ConsoleRows.Page;
import dev.muro.server.status.AdminService;
import dev.muro.server.status.CachedResult;
import dev.muro.server.status.ClusterOverview;
import dev.muro.server.status.Gathered;
import dev.muro.server.status.SessionInfo;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Answers the console's requests from the {@link AdminService}, within the rights of the viewer.
 * Thread-safe.
 */
final class ConsoleApi {
  /** Viewers at one node share a result for this long. */
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  /** The same for results that are large or come from the system group. */
  private static final Duration MAX_AGE_OF_COSTLY_RESULT = Duration.ofSeconds(4);

  /** The allocator's curves change no more often. */
  private static final Duration MAX_AGE_OF_PREDICTION = Duration.ofSeconds(10);

  private static final int PAGE_ROW_COUNT = 50;
  private static final int MAX_SESSION_COUNT = 1000;
  private static final int MAX_STATEMENTS_PER_NODE = 50;
  private static final int MAX_STATEMENT_COUNT = 500;

  /** The arguments of all requests. Each uses some of them, and the others may be absent. */
  record Arguments(
      String user,
      String password,
      String table,
      String fragmentId,
      String site,
      String fingerprint,
      String filter,
      int offset,
      boolean includesIdle,
      int processId,
      long startMicros,
      long transactionStartMicros,
      long queryStartMicros,
      boolean terminates,
      long jobId,
      String command) {}

  record Identity(String user, boolean isSuperuser, String nodeName) {}

  private final AdminService admin;
  private final ConsoleLogins logins;
  private final String nodeName;
  private final CachedResult<ClusterOverview> overview;
  private final CachedResult<List<FragmentView.Part>> fragments;
  private final CachedResult<List<MoveRecord>> moves;
  private final CachedResult<Gathered<List<ConsoleRows.Statement>>> statements;
  private final CachedResult<Gathered<List<ConsoleRows.Statement>>> allStatements;
  private final CachedResult<ConsoleRows.Jobs> jobs;
  private final CachedResult<List<ConsoleRows.Headroom>> headrooms;

  ConsoleApi(AdminService admin, ConsoleLogins logins, String nodeName, Clock clock) {
    this.admin = admin;
    this.logins = logins;
    this.nodeName = nodeName;
    overview = new CachedResult<>(clock, MAX_AGE, admin::fetchOverview);
    jobs =
        new CachedResult<>(clock, MAX_AGE, () -> ConsoleRows.Jobs.describeJobs(admin.listJobs()));
    fragments = new CachedResult<>(clock, MAX_AGE_OF_COSTLY_RESULT, admin::listFragments);
    moves = new CachedResult<>(clock, MAX_AGE_OF_COSTLY_RESULT, () -> admin.listMoves().reversed());
    statements = cacheStatements(clock, MAX_STATEMENTS_PER_NODE);
    allStatements = cacheStatements(clock, Integer.MAX_VALUE);
    headrooms =
        new CachedResult<>(
            clock,
            MAX_AGE_OF_PREDICTION,
            () ->
                admin.listHeadrooms().stream()
                    .map(row -> ConsoleRows.Headroom.describeHeadroom(row, admin.getTopology()))
                    .toList());
  }

  private CachedResult<Gathered<List<ConsoleRows.Statement>>> cacheStatements(
      Clock clock, int maxCountPerNode) {
    return new CachedResult<>(
        clock,
        MAX_AGE_OF_COSTLY_RESULT,
        () ->
            admin
                .listStatementsBySite(maxCountPerNode)
                .mapValue(ConsoleRows.Statement::mergeSites));
  }

  /**
   * Returns the result of the request {@code name}. As in SQL, only the sessions need no superuser.
   */
  Object handleRequest(String name, Arguments arguments, Viewer viewer) {
    return switch (name) {
      case "identity" -> new Identity(viewer.user(), viewer.isSuperuser(), nodeName);
      case "sessions" ->
          admin
              .listSessions(arguments.includesIdle(), logins.findControlledUsers(viewer))
              .mapValue(sessions -> sortSessions(sessions, arguments.filter()));
      case "signal" -> signalSession(arguments, viewer);
      default -> {
        if (!viewer.isSuperuser()) {
          throw new MuroException(SqlState.INSUFFICIENT_PRIVILEGE, "this page needs a superuser");
        }
        yield handleSuperuserRequest(name, arguments, viewer);
      }
    };
  }

  private Object handleSuperuserRequest(String name, Arguments arguments, Viewer viewer) {
    return switch (name) {
      case "overview" -> overview.getValue().omitNodes();
      case "nodes" -> overview.getValue().nodes();
      case "tables" -> new Gathered<>(listTables(), admin.listUnreachableNodeNames());
      case "fragments" ->
          new Gathered<>(listFragments(arguments), admin.listUnreachableNodeNames());
      case "moves" ->
          cutPage(
              filterRows(
                  listMoves(arguments), ConsoleRows.Move::formatSearchText, arguments.filter()),
              arguments.offset(),
              PAGE_ROW_COUNT);
      case "statements" -> listStatements(arguments.filter());
      case "plan" ->
          admin.explainStatement(parseFingerprint(arguments.fingerprint()), arguments.site());
      case "jobs" -> jobs.getValue();
      case "job" -> controlJob(arguments, viewer);
      case "capacity" -> headrooms.getValue();
      case "leader" -> describeLeader(arguments);
      default ->
          throw new MuroException(
              SqlState.UNDEFINED_OBJECT, "the console has no request \"" + name + "\"");
    };
  }

  private List<ConsoleRows.Table> listTables() {
    Map<String, String> indexOwners = admin.mapIndexOwners();
    return fragments.getValue().stream()
        .collect(
            Collectors.groupingBy(
                part -> part.relation().name(), LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(parts -> ConsoleRows.Table.summarizeFragments(parts, indexOwners, admin.getTopology()))
        .toList();
  }

  /** A {@code filter} searches all statements of all nodes, and not only their costliest. */
  private Gathered<List<ConsoleRows.Statement>> listStatements(String filter) {
    return (filter.isBlank() ? statements : allStatements)
        .getValue()
        .mapValue(
            rows ->
                cutPage(
                        filterRows(rows, ConsoleRows.Statement::formatSearchText, filter),
                        0,
                        MAX_STATEMENT_COUNT)
                    .rows());
  }

  /** Returns the moves of the fragment {@code fragmentId}, or all if that is empty. */
  private List<ConsoleRows.Move> listMoves(Arguments arguments) {
    Stream<MoveRecord> selected = moves.getValue().stream();
    if (!arguments.fragmentId().isEmpty()) {
      FragmentView.Part fragment = findFragment(arguments.fragmentId());
      selected = selected.filter(move -> move.concernsFragment(fragment));
    }
    return selected.map(move -> ConsoleRows.Move.describeMove(move, admin.getTopology())).toList();
  }

  private ConsoleRows.Leader describeLeader(Arguments arguments) {
    NodeId leader = findFragment(arguments.fragmentId()).segment().route().leader();
    return new ConsoleRows.Leader(
        admin.getTopology().getNode(leader).name(),
        listMoves(arguments).stream()
            .filter(move -> move.state() == MoveRecord.State.DONE)
            .map(ConsoleRows.Move::target)
            .filter(Objects::nonNull)
            .map(ConsoleRows.Move.Target::leader)
            .findFirst()
            .orElse(null));
  }

  private FragmentView.Part findFragment(String fragmentId) {
    return fragments.getValue().stream()
        .filter(part -> FragmentView.formatFragmentId(part.segment().span()).equals(fragmentId))
        .findFirst()
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.UNDEFINED_OBJECT,
                    "this fragment was merged, rewritten or dropped; select it again under Tables"));
  }

  /** Asks only the groups of one page for their sizes. */
  private Page<FragmentView.Row> listFragments(Arguments arguments) {
    List<FragmentView.Part> parts =
        fragments.getValue().stream()
            .filter(part -> part.relation().name().equals(arguments.table()))
            .toList();
    Page<FragmentView.Part> page =
        cutPage(
            filterRows(parts, this::formatSearchText, arguments.filter()),
            arguments.offset(),
            PAGE_ROW_COUNT);
    return new Page<>(admin.describeFragments(page.rows()), page.totalCount());
  }

  private String formatSearchText(FragmentView.Part part) {
    GroupRoute route = part.segment().route();
    return String.join(
        " ",
        part.relation().formatPredicate(part.segment().span()),
        String.join(", ", part.relation().columnNames()),
        route.descriptor().voters().stream()
            .map(node -> admin.getTopology().getNode(node).name())
            .collect(Collectors.joining(" ")),
        Long.toString(route.getGroupId().value()));
  }

  /** Lists the blockers first, then their waiters, and then the oldest transactions. */
  private static Page<SessionInfo> sortSessions(List<SessionInfo> sessions, String filter) {
    Set<Integer> blockerIds =
        sessions.stream()
            .flatMap(session -> session.blockerIds().stream())
            .collect(Collectors.toSet());
    Comparator<SessionInfo> order =
        Comparator.<SessionInfo, Boolean>comparing(
                session -> !blockerIds.contains(session.activity().processId()))
            .thenComparing(session -> session.blockerIds().isEmpty())
            .thenComparing(
                session ->
                    Objects.requireNonNullElse(
                        session.activity().transactionStartMicros(), Long.MAX_VALUE))
            .thenComparingInt(session -> session.activity().processId());
    return cutPage(
        filterRows(sessions, ConsoleApi::formatSessionText, filter).stream().sorted(order).toList(),
        0,
        MAX_SESSION_COUNT);
  }

  private static String formatSessionText(SessionInfo session) {
    ClientSession.Activity activity = session.activity();
    return String.join(
        " ",
        Integer.toString(activity.processId()),
        activity.user(),
        activity.applicationName(),
        session.blockerIds().isEmpty()
            ? activity.state()
            : "blocked by "
                + session.blockerIds().stream()
                    .map(String::valueOf)
                    .collect(Collectors.joining(", "))
                + " on "
                + Objects.toString(session.awaitedRelation(), ""),
        activity.query(),
        Objects.toString(activity.clientAddress(), ""),
        Objects.toString(session.nodeName(), ""));
  }

  /**
   * Returns whether the session still runs what the viewer has seen: the transaction that is to be
   * terminated, or the statement that is to be cancelled. A restarted node reuses its process
   * identifiers.
   */
  private static boolean isShownActivity(ClientSession.Activity activity, Arguments arguments) {
    return activity.startMicros() == arguments.startMicros()
        && (arguments.terminates()
            ? Objects.requireNonNullElse(activity.transactionStartMicros(), 0L)
                == arguments.transactionStartMicros()
            : Objects.requireNonNullElse(activity.queryStartMicros(), 0L)
                == arguments.queryStartMicros());
  }

  private boolean controlJob(Arguments arguments, Viewer viewer) {
    AdminService.JobCommand command =
        Stream.of(AdminService.JobCommand.values())
            .filter(value -> value.name().equalsIgnoreCase(arguments.command()))
            .findFirst()
            .orElseThrow(
                () ->
                    new MuroException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "command is \""
                            + arguments.command()
                            + "\" but must be pause, resume or cancel"));
    logins.recordEvent(
        "console_job",
        viewer,
        Map.of(
            "job_id",
            Long.toString(arguments.jobId()),
            "command",
            command.name().toLowerCase(Locale.ROOT)));
    admin.controlJob(arguments.jobId(), command);
    jobs.discardValue();
    return true;
  }

  /** Returns false if the session has ended, or has gone on to other work. */
  private boolean signalSession(Arguments arguments, Viewer viewer) {
    int processId = arguments.processId();
    boolean terminates = arguments.terminates();
    IntPredicate controlsUser = logins.findControlledUsers(viewer);
    var target =
        admin.listSessions(true, controlsUser).value().stream()
            .map(SessionInfo::activity)
            .filter(activity -> activity.processId() == processId)
            .findFirst();
    if (!viewer.isSuperuser()
        && target.filter(activity -> controlsUser.test(activity.userId())).isEmpty()) {
      throw new MuroException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to signal PID " + processId);
    }
    if (target.filter(activity -> isShownActivity(activity, arguments)).isEmpty()) {
      return false;
    }
    logins.recordEvent(
        terminates ? "console_terminate" : "console_cancel",
        viewer,
        Map.of("pid", Integer.toString(processId)));
    return admin.signalSession(processId, terminates);
  }

  private static long parseFingerprint(String text) {
    if (!text.matches("[0-9a-f]{16}")) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE, "fingerprint must be 16 hexadecimal digits");
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  private static <T> List<T> filterRows(
      List<T> rows, Function<T, String> formatter, String filter) {
    String lowerCaseFilter = filter.strip().toLowerCase(Locale.ROOT);
    return lowerCaseFilter.isEmpty()
        ? rows
        : rows.stream()
            .filter(row -> formatter.apply(row).toLowerCase(Locale.ROOT).contains(lowerCaseFilter))
            .toList();
  }

  private static <T> Page<T> cutPage(List<T> rows, int offset, int maxRowCount) {
    if (offset < 0) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE, "offset is " + offset + " but must not be negative");
    }
    return new Page<>(rows.stream().skip(offset).limit(maxRowCount).toList(), rows.size());
  }
}
