package dev.muro.pgwire.replication;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Lsns;
import dev.muro.types.SqlType;
import dev.muro.types.format.TextFormat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the commands of the replication protocol, which have a grammar of their own. */
public final class ReplicationParser {
  private static final Pattern FIRST_WORD = Pattern.compile("\\s*+(\\w++)");
  private static final Pattern TOKEN =
      Pattern.compile("\\G\\s*+('(?:[^']++|'')*+'|\"(?:[^\"]++|\"\")++\"|[(),;]|[^\\s(),;'\"]++)");
  private static final Set<String> UNSUPPORTED_COMMANDS =
      Set.of(
          "BASE_BACKUP",
          "TIMELINE_HISTORY",
          "READ_REPLICATION_SLOT",
          "ALTER_REPLICATION_SLOT",
          "UPLOAD_MANIFEST");

  /** These options only enable messages that this server never has to send. */
  private static final Set<String> IGNORED_OPTIONS = Set.of("messages", "streaming", "two_phase");

  private static final Set<String> PROTOCOL_VERSIONS = Set.of("1", "2", "3", "4");

  private final Deque<String> tokens = new ArrayDeque<>();

  private ReplicationParser(String text) {
    Matcher matcher = TOKEN.matcher(text);
    int end = 0;
    while (matcher.find()) {
      tokens.add(matcher.group(1));
      end = matcher.end();
    }
    if (!text.substring(end).isBlank()) {
      throw new MuroException(SqlState.SYNTAX_ERROR, "unterminated quoted string");
    }
  }

  /** Returns the command in {@code text}, or null if it is SQL. */
  public static @Nullable ReplicationCommand tryParse(String text) {
    Matcher word = FIRST_WORD.matcher(text);
    String keyword = word.lookingAt() ? word.group(1).toUpperCase(Locale.ROOT) : "";
    if (UNSUPPORTED_COMMANDS.contains(keyword)) {
      throw SqlErrors.createUnsupported(keyword);
    }
    Function<ReplicationParser, ReplicationCommand> rule =
        switch (keyword) {
          case "IDENTIFY_SYSTEM" -> _ -> new ReplicationCommand.IdentifySystem();
          case "CREATE_REPLICATION_SLOT" -> ReplicationParser::parseCreation;
          case "DROP_REPLICATION_SLOT" ->
              parser -> new ReplicationCommand.DropSlot(parser.parseName(), parser.accept("WAIT"));
          case "START_REPLICATION" -> ReplicationParser::parseStart;
          default -> null;
        };
    if (rule == null) {
      return null;
    }
    ReplicationParser parser = new ReplicationParser(text.substring(word.end()));
    ReplicationCommand command = rule.apply(parser);
    var _ = parser.accept(";");
    if (!parser.tokens.isEmpty()) {
      throw parser.createSyntaxError();
    }
    return command;
  }

  private ReplicationCommand parseCreation() {
    String name = parseName();
    boolean isTemporary = accept("TEMPORARY");
    if (accept("PHYSICAL")) {
      throw SqlErrors.createUnsupported("physical replication");
    }
    expect("LOGICAL");
    String plugin = parseName();
    Map<String, String> options = parseOptions();
    while (!tokens.isEmpty() && !tokens.getFirst().equals(";")) {
      String option = parseName();
      switch (option) {
        case "export_snapshot" -> options.put("snapshot", "export");
        case "noexport_snapshot" -> options.put("snapshot", "nothing");
        case "use_snapshot" -> options.put("snapshot", "use");
        default -> options.put(option, "true");
      }
    }
    String action = Objects.requireNonNullElse(options.remove("snapshot"), "export");
    if (takeBoolean(options, "two_phase")) {
      throw SqlErrors.createUnsupported("a slot with TWO_PHASE");
    }
    // Every node serves every slot.
    var _ = takeBoolean(options, "failover");
    rejectRemaining(options);
    return new ReplicationCommand.CreateSlot(
        name,
        isTemporary,
        plugin,
        Stream.of(ReplicationCommand.SnapshotAction.values())
            .filter(candidate -> candidate.name().equalsIgnoreCase(action))
            .findFirst()
            .orElseThrow(() -> createValueError("snapshot", action)));
  }

  private ReplicationCommand parseStart() {
    String slotName = accept("SLOT") ? parseName() : null;
    if (slotName == null || !accept("LOGICAL")) {
      throw SqlErrors.createUnsupported("physical replication");
    }
    long lsn = Lsns.parse(takeToken());
    Map<String, String> options = parseOptions();
    String version = takeRequired(options, "proto_version");
    if (!PROTOCOL_VERSIONS.contains(version)) {
      throw SqlErrors.createUnsupported("proto_version " + version);
    }
    ReplicationParser names = new ReplicationParser(takeRequired(options, "publication_names"));
    List<String> publicationNames = new ArrayList<>();
    do {
      publicationNames.add(names.parseName());
    } while (names.accept(","));
    if (!names.tokens.isEmpty()) {
      throw new MuroException(SqlState.INVALID_NAME, "invalid publication_names syntax");
    }
    boolean isBinary = takeBoolean(options, "binary");
    options.keySet().removeAll(IGNORED_OPTIONS);
    // No change has an origin, so "none" would return a subscription's own changes to their source.
    if ("none".equalsIgnoreCase(options.remove("origin"))) {
      throw SqlErrors.createUnsupported("origin 'none'");
    }
    rejectRemaining(options);
    return new ReplicationCommand.StartReplication(slotName, lsn, publicationNames, isBinary);
  }

  private Map<String, String> parseOptions() {
    Map<String, String> options = new LinkedHashMap<>();
    if (accept("(")) {
      do {
        String name = parseName();
        String next = tokens.peekFirst();
        String value = ",".equals(next) || ")".equals(next) ? "true" : unquote(takeToken(), "'");
        if (options.put(name, value) != null) {
          throw new MuroException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
        }
      } while (accept(","));
      expect(")");
    }
    return options;
  }

  private static String takeRequired(Map<String, String> options, String name) {
    String value = options.remove(name);
    if (value == null) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE, "option \"%s\" is missing".formatted(name));
    }
    return value;
  }

  private static boolean takeBoolean(Map<String, String> options, String name) {
    String value = options.remove(name);
    return value != null
        && (Boolean) TextFormat.parse(value, SqlType.BOOLEAN, EvaluationContext.EMPTY);
  }

  private static void rejectRemaining(Map<String, String> options) {
    if (!options.isEmpty()) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE, "unrecognized options " + options.keySet());
    }
  }

  private static MuroException createValueError(String option, String value) {
    return new MuroException(
        SqlState.INVALID_PARAMETER_VALUE,
        "unrecognized value for option \"%s\": \"%s\"".formatted(option, value));
  }

  private String parseName() {
    if (tokens.isEmpty() || "(),;'".indexOf(tokens.getFirst().charAt(0)) >= 0) {
      throw createSyntaxError();
    }
    String token = tokens.removeFirst();
    return token.startsWith("\"") ? unquote(token, "\"") : token.toLowerCase(Locale.ROOT);
  }

  private static String unquote(String token, String quote) {
    return token.startsWith(quote)
        ? token.substring(1, token.length() - 1).replace(quote + quote, quote)
        : token;
  }

  private String takeToken() {
    if (tokens.isEmpty()) {
      throw createSyntaxError();
    }
    return tokens.removeFirst();
  }

  private boolean accept(String keyword) {
    boolean isNext = keyword.equalsIgnoreCase(tokens.peekFirst());
    if (isNext) {
      tokens.removeFirst();
    }
    return isNext;
  }

  private void expect(String keyword) {
    if (!accept(keyword)) {
      throw createSyntaxError();
    }
  }

  private MuroException createSyntaxError() {
    return new MuroException(
        SqlState.SYNTAX_ERROR,
        tokens.isEmpty()
            ? "syntax error at end of input"
            : "syntax error at or near \"%s\"".formatted(tokens.getFirst()));
  }
}
