package dev.muro.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A libpq connection string, in either of its forms. No error quotes it, since a mistyped one can
 * have its password anywhere.
 *
 * @param parameters all but the password
 */
record ConnectionString(Map<String, String> parameters, String encryptedPassword) {
  private static final List<String> KEYWORDS =
      List.of(
          "host",
          "port",
          "dbname",
          "user",
          "password",
          "application_name",
          "connect_timeout",
          "options",
          "sslmode",
          "sslrootcert");
  private static final Pattern PAIR =
      Pattern.compile(
          "\\G\\s*+(\\w++)\\s*+=\\s*+(?:'((?:[^'\\\\]|\\\\.)*+)'|((?!')(?:[^\\s\\\\]|\\\\.)*+))\\s*+",
          Pattern.DOTALL);
  private static final Pattern URI =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/]*+)(?::(?<password>[^@/]*+))?@)?"
              + "(?<host>\\[[^]]*+]|[^:/?]*+)(?::(?<port>[^/?]*+))?(?:/(?<dbname>[^?]*+))?(?:\\?(?<query>.*+))?");

  /** Parses {@code text}, or fails with 42601. */
  static ConnectionString parse(String text, UnaryOperator<String> encryption) {
    Map<String, String> parameters =
        text.matches("(?s)postgres(ql)?://.*") ? parseUri(text) : parsePairs(text);
    parameters.values().removeIf(String::isEmpty);
    if (!KEYWORDS.containsAll(parameters.keySet())) {
      throw createSyntaxError("the supported keywords are " + String.join(", ", KEYWORDS));
    }
    if (!parameters.getOrDefault("host", "").matches("[\\w.:-]++")
        || !parameters.containsKey("user")) {
      throw createSyntaxError("it needs a user, and one host name or IP address");
    }
    if (!Stream.of("port", "connect_timeout")
        .allMatch(key -> parameters.getOrDefault(key, "0").matches("[0-9]{1,5}"))) {
      throw createSyntaxError("port and connect_timeout must be numbers");
    }
    String password = Objects.requireNonNullElse(parameters.remove("password"), "");
    return new ConnectionString(parameters, encryption.apply(password));
  }

  private static Map<String, String> parsePairs(String text) {
    Map<String, String> parameters = new LinkedHashMap<>();
    Matcher pair = PAIR.matcher(text);
    int endOffset = 0;
    while (pair.find()) {
      String value = pair.group(2) == null ? pair.group(3) : pair.group(2);
      parameters.put(pair.group(1), value.replaceAll("(?s)\\\\(.)", "$1"));
      endOffset = pair.end();
    }
    if (endOffset < text.length()) {
      throw createSyntaxError("expected keyword=value at offset " + endOffset);
    }
    return parameters;
  }

  private static Map<String, String> parseUri(String text) {
    Matcher uri = URI.matcher(text);
    if (!uri.matches()) {
      throw createSyntaxError("expected postgresql://user:password@host:port/dbname");
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String key : List.of("host", "port", "dbname", "user", "password")) {
      parameters.put(key, decodeUriPart(Objects.requireNonNullElse(uri.group(key), "")));
    }
    parameters.computeIfPresent("host", (_, host) -> host.replaceAll("^\\[|]$", ""));
    for (String pair :
        uri.group("query") == null ? new String[0] : uri.group("query").split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length < 2) {
        throw createSyntaxError("expected keyword=value in the URI's query");
      }
      parameters.put(decodeUriPart(parts[0]), decodeUriPart(parts[1]));
    }
    return parameters;
  }

  private static String decodeUriPart(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException _) {
      throw createSyntaxError("a % must precede two hexadecimal digits");
    }
  }

  private static MuroException createSyntaxError(String reason) {
    return new MuroException(SqlState.SYNTAX_ERROR, "invalid connection string: " + reason);
  }

  String formatWithoutPassword() {
    return parameters.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + quoteValue(entry.getValue()))
        .collect(Collectors.joining(" "));
  }

  private static String quoteValue(String value) {
    return value.matches("[\\w./:-]++") ? value : "'" + value.replaceAll("['\\\\]", "\\\\$0") + "'";
  }
}
