package dev.muro.pgwire;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.protocol.MessageBody;
import dev.muro.pgwire.settings.Settings;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.format.TextFormat;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The content of a StartupMessage.
 *
 * @param settings initial values of configuration parameters, by lower-case name
 * @param protocolOptions the requested protocol extensions, none of which is supported
 */
record StartupParameters(
    String user,
    String database,
    Map<String, String> settings,
    List<String> protocolOptions,
    boolean isReplication) {
  private static final Pattern OPTION =
      Pattern.compile("\\G\\s*(?:-c\\s*|--)([^=\\s]+)=((?:[^\\\\\\s]|\\\\.)*+)\\s*");

  /** Reads the name-value pairs that follow the protocol version. */
  static StartupParameters readFrom(MessageBody body) {
    Map<String, String> settings = new LinkedHashMap<>();
    List<String> protocolOptions = new ArrayList<>();
    for (String name = body.readString(); !name.isEmpty(); name = body.readString()) {
      String value = body.readString();
      if (name.startsWith("_pq_.")) {
        protocolOptions.add(name);
      } else if (name.equals("options")) {
        parseOptions(value.trim(), settings);
      } else {
        applySetting(settings, name.toLowerCase(Locale.ROOT), value);
      }
    }
    body.checkFullyRead();
    String user = settings.remove("user");
    if (user == null || user.isEmpty()) {
      throw new MuroException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
    }
    boolean isReplication = parseReplication(settings.remove("replication"));
    String database = settings.remove("database");
    return new StartupParameters(
        user,
        database == null || database.isEmpty() ? user : database,
        settings,
        protocolOptions,
        isReplication);
  }

  private static boolean parseReplication(@Nullable String value) {
    if (value == null || value.equals("database")) {
      return value != null;
    }
    if ((Boolean) TextFormat.parse(value, SqlType.BOOLEAN, EvaluationContext.EMPTY)) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "physical replication is not supported; connect with replication=database");
    }
    return false;
  }

  /** Parses {@code -c name=value} and {@code --name=value}, as in PGOPTIONS. */
  private static void parseOptions(String options, Map<String, String> settings) {
    Matcher matcher = OPTION.matcher(options);
    Map<String, String> parsed = new LinkedHashMap<>();
    int end = 0;
    while (matcher.find()) {
      applySetting(
          parsed,
          matcher.group(1).toLowerCase(Locale.ROOT).replace('-', '_'),
          matcher.group(2).replaceAll("\\\\(.)", "$1"));
      end = matcher.end();
    }
    if (end != options.length()) {
      throw new MuroException(
          SqlState.SYNTAX_ERROR, "invalid startup option: " + options.substring(end));
    }
    // As in PostgreSQL, a parameter of the startup message overrides the options.
    settings.forEach((name, value) -> applySetting(parsed, name, value));
    settings.putAll(parsed);
  }

  private static void applySetting(Map<String, String> settings, String name, String value) {
    settings.merge(name, value, (earlier, _) -> Settings.keepsValue(name, value) ? earlier : value);
  }
}
