package dev.muro.types.function;

import static dev.muro.types.TypeKind.BYTEA;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.TypeKind;
import dev.muro.types.format.BinaryFormat;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.generators.OpenBSDBCrypt;

/** The hashes, password hashes and random values of pgcrypto. */
final class CryptoFunctions {
  private static final int MAX_RANDOM_BYTES = 1024;
  private static final int SALT_BYTES = 16;
  private static final int DEFAULT_COST = 6;
  private static final int MIN_COST = 4;
  private static final int MAX_COST = 31;

  /** A hash of this cost takes about a second, during which it cannot be cancelled. */
  private static final int MAX_COMPUTED_COST = 14;

  private static final Pattern BCRYPT_SALT =
      Pattern.compile("\\$2a\\$(\\d\\d)\\$([./A-Za-z0-9]{22})");
  private static final String ALPHANUMERICS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
  private static final String BASE64_ALPHABET = ALPHANUMERICS + "+/";
  private static final String BCRYPT_ALPHABET = "./" + ALPHANUMERICS;
  private static final SecureRandom RANDOM = new SecureRandom();

  private CryptoFunctions() {}

  static void register(FunctionList functions) {
    for (TypeKind kind : List.of(TEXT, BYTEA)) {
      functions.addBinary(
          "digest",
          kind,
          TEXT,
          BYTEA,
          (data, algorithm) ->
              Bytes.wrap(createDigest((String) algorithm).digest(BinaryFormat.encode(data, kind))));
      functions.addImmutable(
          "hmac",
          List.of(kind, kind, TEXT),
          BYTEA,
          (values, _) ->
              computeHmac(
                  BinaryFormat.encode(values[0], kind),
                  BinaryFormat.encode(values[1], kind),
                  (String) values[2]));
    }
    functions.addVolatile("gen_random_uuid", List.of(), TypeKind.UUID, (_, _) -> UUID.randomUUID());
    functions.addVolatile(
        "gen_random_bytes",
        List.of(INT4),
        BYTEA,
        (values, _) -> Bytes.wrap(generateBytes((Long) values[0])));
    functions.addVolatile(
        "gen_salt",
        List.of(TEXT),
        TEXT,
        (values, _) -> generateSalt((String) values[0], DEFAULT_COST));
    functions.addVolatile(
        "gen_salt",
        List.of(TEXT, INT4),
        TEXT,
        (values, _) ->
            generateSalt(
                (String) values[0], (Long) values[1] == 0 ? DEFAULT_COST : (Long) values[1]));
    functions.addBinary(
        "crypt",
        TEXT,
        TEXT,
        TEXT,
        (password, salt) -> hashPassword((String) password, (String) salt));
  }

  static MessageDigest createDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(checkAlgorithm(algorithm));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String checkAlgorithm(String algorithm) {
    if (algorithm.matches("(?i)md5|sha-?(1|224|256|384|512)|sha3-(224|256|384|512)")) {
      return algorithm.toUpperCase(Locale.ROOT).replace("SHA-", "SHA");
    }
    throw new MuroException(
        SqlState.INVALID_PARAMETER_VALUE, "unknown hash algorithm \"" + algorithm + "\"");
  }

  private static Bytes computeHmac(byte[] data, byte[] key, String algorithm) {
    try {
      Mac mac = Mac.getInstance("Hmac" + checkAlgorithm(algorithm));
      // SecretKeySpec refuses an empty key. HMAC pads its key with zeros anyway.
      mac.init(new SecretKeySpec(key.length == 0 ? new byte[1] : key, mac.getAlgorithm()));
      return Bytes.wrap(mac.doFinal(data));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static byte[] generateBytes(long count) {
    if (count < 1 || count > MAX_RANDOM_BYTES) {
      throw new MuroException(
          SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
          "count " + count + " is not between 1 and " + MAX_RANDOM_BYTES);
    }
    byte[] bytes = new byte[(int) count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  private static String generateSalt(String algorithm, long cost) {
    if (algorithm.matches("(?i)x?des|md5")) {
      throw createUnsupportedSaltError();
    }
    if (!algorithm.equalsIgnoreCase("bf") || cost < MIN_COST || cost > MAX_COST) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "gen_salt needs the algorithm bf and a cost between " + MIN_COST + " and " + MAX_COST);
    }
    String salt = Base64.getEncoder().withoutPadding().encodeToString(generateBytes(SALT_BYTES));
    return String.format(
        Locale.ROOT, "$2a$%02d$%s", cost, translateDigits(salt, BASE64_ALPHABET, BCRYPT_ALPHABET));
  }

  private static String hashPassword(String password, String salt) {
    if (!salt.startsWith("$2a$")) {
      throw createUnsupportedSaltError();
    }
    Matcher matcher = BCRYPT_SALT.matcher(salt);
    int cost = matcher.lookingAt() ? Integer.parseInt(matcher.group(1)) : 0;
    if (cost < MIN_COST || cost > MAX_COST) {
      throw new MuroException(SqlState.INVALID_PARAMETER_VALUE, "invalid salt");
    }
    if (cost > MAX_COMPUTED_COST) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "cost " + cost + " exceeds the limit of " + MAX_COMPUTED_COST);
    }
    return OpenBSDBCrypt.generate(
        "2a",
        password.getBytes(UTF_8),
        Base64.getDecoder()
            .decode(translateDigits(matcher.group(2), BCRYPT_ALPHABET, BASE64_ALPHABET)),
        cost);
  }

  private static String translateDigits(
      String digits, String sourceAlphabet, String targetAlphabet) {
    return digits
        .chars()
        .mapToObj(digit -> String.valueOf(targetAlphabet.charAt(sourceAlphabet.indexOf(digit))))
        .collect(Collectors.joining());
  }

  private static MuroException createUnsupportedSaltError() {
    return new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED, "a password hash other than bf ($2a$) is not supported");
  }
}
