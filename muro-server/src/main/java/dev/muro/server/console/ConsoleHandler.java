package dev.muro.server.console;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.muro.common.Bytes;
import dev.muro.common.Clock;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.server.http.HttpRequest;
import dev.muro.server.http.HttpResponse;
import dev.muro.server.status.AdminService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the console's files, and its requests as {@code POST /api/NAME} with JSON. The token
 * travels in the {@code Authorization} header, so no other site's page can make a browser send it.
 */
public final class ConsoleHandler implements Function<HttpRequest, HttpResponse> {
  private static final Logger LOG = LoggerFactory.getLogger(ConsoleHandler.class);
  private static final String API_PREFIX = "/api/";
  private static final int MAX_REQUEST_BYTES = 16 << 10;
  private static final int HTTP_TOO_MANY_REQUESTS = 429;

  /**
   * The browser loads nothing from elsewhere, and refuses to parse any string as HTML or script.
   */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private final ConsoleLogins logins;
  private final ConsoleApi api;

  /** Holds the mapper, which a node creates only at its first request. */
  private static final class Json {
    static final ObjectMapper MAPPER =
        new ObjectMapper().setDefaultSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY));
  }

  /** {@code nowMillis} lets the page compute ages without the browser's clock. */
  record Reply(long nowMillis, @Nullable Object result, @Nullable String error) {}

  public ConsoleHandler(AdminService admin, ConsoleLogins logins, String nodeName, Clock clock) {
    this.logins = logins;
    api = new ConsoleApi(admin, logins, nodeName, clock);
  }

  @Override
  public HttpResponse apply(HttpRequest request) {
    try {
      return routeRequest(request)
          .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY)
          .withHeader("X-Content-Type-Options", "nosniff")
          .withHeader("Cache-Control", "no-store");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private HttpResponse routeRequest(HttpRequest request) throws IOException {
    String path = request.path();
    String expectedMethod = path.startsWith(API_PREFIX) ? "POST" : "GET";
    if (!isConfidential(request.isEncrypted(), request.client())) {
      return HttpResponse.ofText(
          HttpURLConnection.HTTP_FORBIDDEN,
          "From another machine, the console needs HTTPS. Set tls.server_certificate and"
              + " tls.server_private_key in the node's configuration, or use an SSH tunnel.\n");
    }
    if (!request.method().equals(expectedMethod)) {
      return HttpResponse.ofText(
              HttpURLConnection.HTTP_BAD_METHOD, "the method must be " + expectedMethod + "\n")
          .withHeader("Allow", expectedMethod);
    }
    return path.startsWith(API_PREFIX)
        ? serveRequest(request, path.substring(API_PREFIX.length()))
        : ConsoleFiles.readFile(path);
  }

  /** Returns whether a password may cross a connection from {@code client}. */
  static boolean isConfidential(boolean isEncrypted, InetAddress client) {
    return isEncrypted || client.isLoopbackAddress();
  }

  private HttpResponse serveRequest(HttpRequest request, String name) throws IOException {
    int statusCode = HttpURLConnection.HTTP_OK;
    Object result = null;
    String error = null;
    try {
      result = executeRequest(request, name);
    } catch (MuroException e) {
      statusCode = toStatusCode(e.getSqlState());
      error = e.getMessage();
    } catch (RuntimeException e) {
      LOG.error("a console request failed", e);
      statusCode = HttpURLConnection.HTTP_INTERNAL_ERROR;
      error = "internal error; see the node's log";
    }
    return HttpResponse.ofBody(
        statusCode,
        "application/json",
        Bytes.wrap(
            Json.MAPPER.writeValueAsBytes(new Reply(System.currentTimeMillis(), result, error))));
  }

  private Object executeRequest(HttpRequest request, String name) {
    ConsoleApi.Arguments arguments = readArguments(request.body().unwrap());
    InetAddress client = request.client();
    String token = request.authorization().replaceFirst("^Bearer ", "");
    return switch (name) {
      case "login" -> logins.createToken(arguments.user(), arguments.password(), client);
      case "logout" -> {
        logins.revokeToken(token);
        yield true;
      }
      default -> api.handleRequest(name, arguments, logins.authenticateToken(token, client));
    };
  }

  private static ConsoleApi.Arguments readArguments(byte[] body) {
    MuroException refusal =
        new MuroException(
            SqlState.INVALID_PARAMETER_VALUE,
            "the body must be a JSON object of known arguments, in at most "
                + MAX_REQUEST_BYTES
                + " bytes");
    try {
      ConsoleApi.Arguments arguments =
          body.length > MAX_REQUEST_BYTES
              ? null
              : Json.MAPPER.readValue(body, ConsoleApi.Arguments.class);
      return Optional.ofNullable(arguments).orElseThrow(() -> refusal);
    } catch (IOException _) {
      // The parser's message would quote the body, which may have a password.
      throw refusal;
    }
  }

  private static int toStatusCode(SqlState state) {
    return switch (state) {
      case INVALID_PASSWORD, INVALID_AUTHORIZATION_SPECIFICATION ->
          HttpURLConnection.HTTP_UNAUTHORIZED;
      case INSUFFICIENT_PRIVILEGE -> HttpURLConnection.HTTP_FORBIDDEN;
      case INVALID_PARAMETER_VALUE -> HttpURLConnection.HTTP_BAD_REQUEST;
      case UNDEFINED_OBJECT -> HttpURLConnection.HTTP_NOT_FOUND;
      case TOO_MANY_CONNECTIONS -> HTTP_TOO_MANY_REQUESTS;
      default -> HttpURLConnection.HTTP_UNAVAILABLE;
    };
  }
}
