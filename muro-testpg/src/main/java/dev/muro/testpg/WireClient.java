package dev.muro.testpg;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** Sends arbitrary frontend messages and renders the answers as text. */
public final class WireClient implements AutoCloseable {
  /** Ends a test whose server hangs. */
  private static final int READ_TIMEOUT_MILLIS = 30_000;

  private final Socket socket;
  private final DataInputStream input;
  private final BytesWriter output = new BytesWriter();

  public WireClient(InetSocketAddress address) throws IOException {
    this(new Socket(address.getAddress(), address.getPort()));
  }

  private WireClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /** Connects to the database {@code muro} as the user {@code muro}. */
  public static WireClient connect(InetSocketAddress address, String password) throws Exception {
    return connect(new Socket(address.getAddress(), address.getPort()), password);
  }

  /** As above, on a connected {@code socket}. */
  public static WireClient connect(Socket socket, String password) throws Exception {
    WireClient client = new WireClient(socket);
    client.addStartupMessage(3 << 16, "user", "muro", "database", "muro", "");
    client.flush();
    if (ByteBuffer.wrap(client.readAuthenticationBody()).getInt() != 0) {
      client.authenticate(password);
    }
    client.readResponses(1);
    return client;
  }

  /**
   * Buffers a message. A field is a String (zero-terminated), Integer, Short, Character or byte[].
   */
  public WireClient addMessage(char type, Object... fields) {
    output.writeByte(type);
    return addStartupMessage(fields);
  }

  public WireClient addStartupMessage(Object... fields) {
    Bytes body = encodeFields(fields);
    output.writeInt(body.length() + Integer.BYTES).writeRaw(body);
    return this;
  }

  public WireClient addUnframedFields(Object... fields) {
    output.writeRaw(encodeFields(fields));
    return this;
  }

  /** Buffers Parse, Bind and Execute of {@code sql} as the unnamed statement and portal. */
  public WireClient addExtendedQuery(String sql) {
    return addMessage('P', "", sql, (short) 0).addBind("", "", List.of()).addMessage('E', "", 0);
  }

  public WireClient addBind(String portal, String statement, List<String> parameters) {
    List<Object> fields =
        new ArrayList<>(List.of(portal, statement, (short) 0, (short) parameters.size()));
    for (String parameter : parameters) {
      byte[] bytes = parameter.getBytes(StandardCharsets.UTF_8);
      fields.addAll(List.of(bytes.length, bytes));
    }
    fields.add((short) 0);
    return addMessage('B', fields.toArray());
  }

  public String runQuery(String sql) throws IOException {
    return addMessage('Q', sql).readResponses(1);
  }

  /**
   * Sends the buffered messages; reads until the end of the stream or ReadyForQuery {@code
   * readyCount}.
   */
  public String readResponses(int readyCount) throws IOException {
    flush();
    List<String> responses = new ArrayList<>();
    int remainingCount = readyCount;
    while (remainingCount > 0) {
      int type = input.read();
      if (type < 0) {
        responses.add("closed");
        break;
      }
      responses.add(
          renderMessage(
              (char) type, ByteBuffer.wrap(input.readNBytes(input.readInt() - Integer.BYTES))));
      remainingCount -= type == 'Z' ? 1 : 0;
    }
    return String.join(" ", responses);
  }

  public void flush() throws IOException {
    byte[] bytes = output.toBytes().unwrap();
    if (bytes.length > 0) {
      socket.getOutputStream().write(bytes);
    }
    output.clear();
  }

  /** Sends the buffered messages and the end of the stream. */
  public void shutdownOutput() throws IOException {
    flush();
    socket.shutdownOutput();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static Bytes encodeFields(Object[] fields) {
    BytesWriter body = new BytesWriter();
    for (Object field : fields) {
      switch (field) {
        case String text -> body.writeRaw(Bytes.ofUtf8(text)).writeByte(0);
        case Integer number -> body.writeInt(number);
        case Short number -> body.writeByte(number >> 8).writeByte(number);
        case Character character -> body.writeByte(character);
        default -> body.writeRaw(Bytes.wrap((byte[]) field));
      }
    }
    return body.toBytes();
  }

  private static String renderMessage(char type, ByteBuffer body) {
    return switch (type) {
      case '1' -> "parsed";
      case '2' -> "bound";
      case '3' -> "released";
      case 'n' -> "no-data";
      case 's' -> "suspended";
      case 'I' -> "empty";
      case 'G' -> "copy-in";
      case 'Z' -> "ready(" + (char) body.get() + ")";
      case 'C' -> "tag(" + readString(body) + ")";
      case 'S' -> "status(" + readString(body) + "=" + readString(body) + ")";
      case 'E' -> "error(" + renderReport(body) + ")";
      case 'N' -> "notice(" + renderReport(body) + ")";
      case 't' -> "parameters" + renderList(body, () -> Integer.toString(body.getInt()));
      case 'T' -> "columns" + renderList(body, () -> readColumnOid(body));
      case 'D' -> "row" + renderList(body, () -> readValue(body));
      default -> String.valueOf(type);
    };
  }

  private static String renderList(ByteBuffer body, Supplier<String> elementReader) {
    return Stream.generate(elementReader)
        .limit(body.getShort())
        .collect(Collectors.joining(",", "(", ")"));
  }

  /** Renders the SQLSTATE and, for COPY, the line. */
  private static String renderReport(ByteBuffer body) {
    StringBuilder report = new StringBuilder();
    for (byte field = body.get(); field != 0; field = body.get()) {
      String value = readString(body);
      Matcher line = Pattern.compile("COPY \\w+,( line \\d+)").matcher(value);
      if (field == 'C') {
        report.append(value);
      } else if (field == 'W' && line.find()) {
        report.append(line.group(1));
      }
    }
    return report.toString();
  }

  private static String readColumnOid(ByteBuffer body) {
    readString(body);
    int oid = body.getInt(body.position() + 6);
    body.position(body.position() + 18);
    return Integer.toString(oid);
  }

  private static String readValue(ByteBuffer body) {
    int length = body.getInt();
    if (length < 0) {
      return "NULL";
    }
    byte[] bytes = new byte[length];
    body.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8)
        .replace("\n", "<LF>")
        .replace("\r", "<CR>")
        .replace("\t", "<TAB>");
  }

  private static String readString(ByteBuffer body) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (byte next = body.get(); next != 0; next = body.get()) {
      bytes.write(next);
    }
    return bytes.toString(StandardCharsets.UTF_8);
  }

  private byte[] readAuthenticationBody() throws IOException {
    int type = input.read();
    if (type != 'R') {
      throw new IOException("expected an authentication message, got type " + type);
    }
    return input.readNBytes(input.readInt() - Integer.BYTES);
  }

  private void authenticate(String password) throws Exception {
    String clientFirst = "n=,r=nonce";
    addMessage(
            'p',
            "SCRAM-SHA-256",
            clientFirst.length() + 3,
            Bytes.ofUtf8("n,," + clientFirst).unwrap())
        .flush();
    String serverFirst = new String(readAuthenticationBody(), StandardCharsets.UTF_8).substring(4);
    String[] attributes = serverFirst.split(",", -1);
    PBEKeySpec keySpec =
        new PBEKeySpec(
            password.toCharArray(),
            Base64.getDecoder().decode(attributes[1].substring(2)),
            Integer.parseInt(attributes[2].substring(2)),
            256);
    byte[] clientKey =
        signText(
            SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                .generateSecret(keySpec)
                .getEncoded(),
            "Client Key");
    String clientFinal = "c=biws," + attributes[0];
    byte[] proof =
        signText(
            MessageDigest.getInstance("SHA-256").digest(clientKey),
            clientFirst + "," + serverFirst + "," + clientFinal);
    for (int index = 0; index < proof.length; index++) {
      proof[index] ^= clientKey[index];
    }
    addMessage(
        'p',
        Bytes.ofUtf8(clientFinal + ",p=" + Base64.getEncoder().encodeToString(proof)).unwrap());
  }

  private static byte[] signText(byte[] key, String text) throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(key, "HmacSHA256"));
    return mac.doFinal(text.getBytes(StandardCharsets.UTF_8));
  }
}
