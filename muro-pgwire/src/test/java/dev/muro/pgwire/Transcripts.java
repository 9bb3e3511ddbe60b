package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.testpg.WireClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * Runs transcript files, whose expected answers were recorded from PostgreSQL 15.
 *
 * <p>In a {@code .transcript} file, blank lines separate scenarios and {@code #} starts a comment.
 * Every other line is a frontend message, with its fields separated by {@code " | "}. A line that
 * starts with {@code ->} sends the messages before it and holds the answers. In a {@code .cases}
 * file, each line is an expression, then {@code " -> "} and the answer to selecting it.
 */
final class Transcripts {
  private static final String ARROW = "->";

  private Transcripts() {}

  /** Records a file from a loopback PostgreSQL with trust authentication; arguments: port, file. */
  public static void main(String[] arguments) throws Exception {
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0]));
    Path file = Path.of(arguments[1]);
    List<String> recorded = new ArrayList<>();
    try (WireClient setup = WireClient.connect(address, ServerFixture.PASSWORD)) {
      for (String section : Files.readString(file).strip().split("\n\n")) {
        setup.runQuery(
            "DROP TABLE IF EXISTS items; CREATE TABLE items (id bigint PRIMARY KEY, name text)");
        try (WireClient client = WireClient.connect(address, ServerFixture.PASSWORD)) {
          recorded.add(
              file.toString().endsWith(".cases")
                  ? runCases(section, client)
                  : runScenario(section, client));
        }
      }
    }
    Files.writeString(file, String.join("\n\n", recorded) + "\n");
  }

  static List<String> readSections(String resourceName) throws IOException {
    try (InputStream stream = Transcripts.class.getResourceAsStream(resourceName)) {
      return List.of(
          new String(stream.readAllBytes(), StandardCharsets.UTF_8).strip().split("\n\n"));
    }
  }

  /** Returns {@code section} with the answers that {@code client} got. */
  static String runCases(String section, WireClient client) throws IOException {
    List<String> lines = new ArrayList<>();
    for (String line : section.lines().toList()) {
      if (line.startsWith("#")) {
        lines.add(line);
      } else if (line.startsWith("SET ")) {
        assertThat(client.runQuery(line)).startsWith("tag(SET)");
        lines.add(line);
      } else {
        String expression = line.split(" " + ARROW)[0];
        String answer =
            client
                .runQuery("SELECT " + expression)
                .replaceAll("( tag\\(SELECT 1\\))? ready\\(I\\)$", "");
        // Whether an error arises before or after RowDescription depends on constant folding.
        lines.add(
            expression + " " + ARROW + " " + answer.replaceAll("^columns\\S+ error", "error"));
      }
    }
    return String.join("\n", lines);
  }

  /** Returns {@code scenario} with the answers that {@code client} got. */
  static String runScenario(String scenario, WireClient client) throws IOException {
    List<String> lines = new ArrayList<>();
    int readyCount = 0;
    for (String line : scenario.lines().toList()) {
      if (line.startsWith(ARROW)) {
        lines.add(ARROW + " " + client.readResponses(Math.max(readyCount, 1)));
        readyCount = 0;
        continue;
      }
      lines.add(line);
      if (!line.startsWith("#")) {
        addMessage(line, client);
        readyCount += line.startsWith("Query") || line.equals("Sync") ? 1 : 0;
      }
    }
    return String.join("\n", lines);
  }

  private static void addMessage(String line, WireClient client) {
    List<String> fields = Arrays.stream(line.split(" \\|", -1)).map(String::strip).toList();
    String first = fields.size() > 1 ? fields.get(1) : "";
    switch (fields.getFirst()) {
      case "Query" -> client.addMessage('Q', first);
      case "Run" -> client.addExtendedQuery(first);
      case "Parse" -> client.addMessage('P', first, fields.get(2), (short) 0);
      case "Bind" -> client.addBind(first, fields.get(2), fields.subList(3, fields.size()));
      case "Describe" -> client.addMessage('D', first.charAt(0), fields.get(2));
      case "Execute" -> client.addMessage('E', first, Integer.parseInt(fields.get(2)));
      case "Close" -> client.addMessage('C', first.charAt(0), fields.get(2));
      case "Sync", "IgnoredSync" -> client.addMessage('S');
      case "Flush" -> client.addMessage('H');
      case "CopyDone" -> client.addMessage('c');
      case "CopyFail" -> client.addMessage('f', first);
      // One message per byte, so that every boundary inside a record is exercised.
      case "CopyData" -> {
        for (byte element :
            Bytes.ofUtf8(first.replace("<LF>", "\n").replace("<CR>", "\r").replace("<TAB>", "\t"))
                .unwrap()) {
          client.addMessage('d', new byte[] {element});
        }
      }
      case "Framed" -> client.addMessage(first.charAt(0), HexFormat.of().parseHex(fields.get(2)));
      case "Unframed" -> client.addUnframedFields(HexFormat.of().parseHex(first));
      default -> throw new IllegalArgumentException("unknown message in the line " + line);
    }
  }
}
