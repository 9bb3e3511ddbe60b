package dev.muro.server.console;

import dev.muro.common.Bytes;
import dev.muro.server.http.HttpResponse;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the console's page, scripts and styles from the class path. */
final class ConsoleFiles {
  private static final Pattern FILE_PATH = Pattern.compile("/([a-z][a-z-]*\\.(html|js|css|svg))");

  /** The version is that of the WebJar in pom.xml. */
  private static final String CHART_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  private static final Map<String, String> LIBRARY_FILES =
      Map.of(
          "uplot.js",
          CHART_DIRECTORY + "uPlot.iife.min.js",
          "uplot.css",
          CHART_DIRECTORY + "uPlot.min.css");
  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html", "text/html", "js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");

  private ConsoleFiles() {}

  static HttpResponse readFile(String path) throws IOException {
    Matcher file = FILE_PATH.matcher(path.equals("/") ? "/index.html" : path);
    try (InputStream content =
        file.matches()
            ? ConsoleFiles.class.getResourceAsStream(
                LIBRARY_FILES.getOrDefault(file.group(1), file.group(1)))
            : null) {
      return content == null
          ? HttpResponse.ofText(HttpURLConnection.HTTP_NOT_FOUND, "not found\n")
          : HttpResponse.ofBody(
              HttpURLConnection.HTTP_OK,
              MEDIA_TYPES.get(file.group(2)) + "; charset=utf-8",
              Bytes.wrap(content.readAllBytes()));
    }
  }
}
