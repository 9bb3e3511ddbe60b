package dev.muro.pgwire.auth;

import dev.muro.catalog.access.ScramCredential;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.protocol.MessageBody;
import dev.muro.pgwire.protocol.MessageReader;
import dev.muro.pgwire.protocol.MessageWriter;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs SCRAM-SHA-256 exchanges, without channel binding, for the configured user and for roles. */
public final class ScramAuthenticator {
  private static final String MECHANISM = "SCRAM-SHA-256";
  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;
  private static final int NONCE_BYTES = 18;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[!-+\\--~]+)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<signed>c=(?<binding>[^,]*),r=(?<nonce>[^,]*)(?:,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");

  private final String expectedUser;
  private final List<ScramCredential> configuredCredentials;
  private final long saltSeed;
  private final SecureRandom random;

  /**
   * The salts of {@code user} and of unknown users follow from {@code saltSeed}.
   *
   * @param password that of {@code user}, or words among which are its verifiers, all with one salt
   */
  public ScramAuthenticator(String user, String password, long saltSeed, SecureRandom random) {
    this.expectedUser = user;
    this.saltSeed = saltSeed;
    List<ScramCredential> verifiers =
        Stream.of(password.split(" ", -1))
            .flatMap(word -> ScramCredential.parseVerifier(word).stream())
            .toList();
    this.configuredCredentials =
        verifiers.isEmpty()
            ? List.of(ScramCredential.createSeeded(user, password, saltSeed))
            : verifiers;
    this.random = random;
  }

  /** Authenticates {@code user}. An unknown user fails exactly as a wrong password does: 28P01. */
  public void authenticate(
      String user,
      Supplier<Optional<ScramCredential>> roleCredential,
      MessageReader reader,
      MessageWriter writer) {
    List<ScramCredential> credentials = listCredentials(user, roleCredential);
    writer.writeAuthentication(AUTHENTICATION_SASL, MECHANISM + "\0\0");
    writer.flush();
    MessageBody initialResponse = reader.readAuthenticationMessage();
    if (!initialResponse.readString().equals(MECHANISM)) {
      throw new MuroException(
          SqlState.PROTOCOL_VIOLATION, "client selected an invalid SASL authentication mechanism");
    }
    Matcher first =
        parseMessage(CLIENT_FIRST, initialResponse.readBytes(initialResponse.readInt()));

    String nonce = first.group("nonce") + createNonce();
    String serverFirst = "r=" + nonce + "," + credentials.getFirst().formatParameters();
    writer.writeAuthentication(AUTHENTICATION_SASL_CONTINUE, serverFirst);
    writer.flush();

    MessageBody response = reader.readAuthenticationMessage();
    Matcher last = parseMessage(CLIENT_FINAL, response.readBytes(response.getRemainingLength()));
    String binding = encodeBase64(first.group("header").getBytes(StandardCharsets.UTF_8));
    if (!last.group("nonce").equals(nonce) || !last.group("binding").equals(binding)) {
      throw new MuroException(
          SqlState.PROTOCOL_VIOLATION, "SCRAM nonce or channel binding does not match");
    }
    String transcript = first.group("bare") + "," + serverFirst + "," + last.group("signed");
    byte[] proof = Base64.getDecoder().decode(last.group("proof"));
    ScramCredential credential =
        credentials.stream()
            .filter(candidate -> candidate.isValidProof(proof, transcript))
            .findFirst()
            .orElseThrow(() -> createPasswordError(user));
    writer.writeAuthentication(
        AUTHENTICATION_SASL_FINAL,
        "v=" + encodeBase64(credential.computeServerSignature(transcript)));
    writer.writeAuthentication(AUTHENTICATION_OK, "");
  }

  /** As {@link #authenticate}, for a client that has sent its {@code password}. */
  public void checkPassword(
      String user, Supplier<Optional<ScramCredential>> roleCredential, String password) {
    if (!listCredentials(user, roleCredential).getFirst().isValidPassword(password)) {
      throw createPasswordError(user);
    }
  }

  private List<ScramCredential> listCredentials(
      String user, Supplier<Optional<ScramCredential>> roleCredential) {
    return user.equals(expectedUser)
        ? configuredCredentials
        : List.of(
            roleCredential.get().orElseGet(() -> ScramCredential.createUnusable(user, saltSeed)));
  }

  private static MuroException createPasswordError(String user) {
    return new MuroException(
        SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + user + "\"");
  }

  private String createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return encodeBase64(nonce);
  }

  private static Matcher parseMessage(Pattern syntax, byte[] message) {
    Matcher matcher = syntax.matcher(new String(message, StandardCharsets.UTF_8));
    if (!matcher.matches()) {
      throw new MuroException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
    }
    return matcher;
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
