package dev.muro.types.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.muro.types.TypeKind;
import dev.muro.types.format.BinaryFormat;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The functions of uuid-ossp, by RFC 9562. */
final class UuidFunctions {
  /** Version 1 counts intervals of 100 ns from this time. */
  private static final Instant GREGORIAN_EPOCH = Instant.parse("1582-10-15T00:00:00Z");

  private static final long MULTICAST_BIT = 1L << 40;

  private UuidFunctions() {}

  static void register(FunctionList functions) {
    TypeKind result = TypeKind.UUID;
    functions.addImmutable("uuid_nil", List.of(), result, (_, _) -> new UUID(0, 0));
    Map.of("dns", 0, "url", 1, "oid", 2, "x500", 4)
        .forEach(
            (name, digit) ->
                functions.addImmutable(
                    "uuid_ns_" + name,
                    List.of(),
                    result,
                    (_, _) -> UUID.fromString("6ba7b81" + digit + "-9dad-11d1-80b4-00c04fd430c8")));
    functions.addVolatile("uuid_generate_v1", List.of(), result, (_, _) -> createTimeBased());
    functions.addVolatile("uuid_generate_v1mc", List.of(), result, (_, _) -> createTimeBased());
    functions.addVolatile("uuid_generate_v4", List.of(), result, (_, _) -> UUID.randomUUID());
    functions.addBinary(
        "uuid_generate_v3",
        result,
        TypeKind.TEXT,
        result,
        (namespace, name) -> createNameBased(3, "md5", (UUID) namespace, (String) name));
    functions.addBinary(
        "uuid_generate_v5",
        result,
        TypeKind.TEXT,
        result,
        (namespace, name) -> createNameBased(5, "sha1", (UUID) namespace, (String) name));
  }

  /** The clock sequence and the node are random. */
  private static UUID createTimeBased() {
    long ticks = 10 * ChronoUnit.MICROS.between(GREGORIAN_EPOCH, Instant.now());
    return createUuid(
        1,
        ticks << 32 | (ticks >>> 32 & 0xffff) << 16 | ticks >>> 48,
        UUID.randomUUID().getLeastSignificantBits() | MULTICAST_BIT);
  }

  private static UUID createNameBased(int version, String algorithm, UUID namespace, String name) {
    MessageDigest digest = CryptoFunctions.createDigest(algorithm);
    digest.update(BinaryFormat.encode(namespace, TypeKind.UUID));
    ByteBuffer hash = ByteBuffer.wrap(digest.digest(name.getBytes(UTF_8)));
    return createUuid(version, hash.getLong(), hash.getLong());
  }

  private static UUID createUuid(long version, long highBits, long lowBits) {
    return new UUID(
        (highBits & ~0xf000L) | version << 12, (lowBits & (Long.MAX_VALUE >> 1)) | Long.MIN_VALUE);
  }
}
