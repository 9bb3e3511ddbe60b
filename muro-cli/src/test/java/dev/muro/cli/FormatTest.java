package dev.muro.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.net.Service;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the formats with those of the last release. A release pins its own with {@code
 * -Dmuro.pinFormats}. After a mere rename, edit the name in stored.txt.
 */
class FormatTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/formats");
  private static final boolean IS_PINNING = Boolean.getBoolean("muro.pinFormats");

  @Test
  void storedTypesDecodeReleasedData() throws Exception {
    Path file = DIRECTORY.resolve("stored.txt");
    CodecSchema current = CodecSchema.collectCallers("ofStored");

    assertThat(current.findIncompatibilities(CodecSchema.parseText(Files.readString(file))))
        .as("a stored type may only gain constants, subtypes and @AddedField components at its end")
        .isEmpty();
    if (IS_PINNING) {
      Files.writeString(file, current.formatText());
    }
  }

  @Test
  void messagesChangeOnlyWithTheProtocolVersion() throws Exception {
    Path file = DIRECTORY.resolve("wire.txt");
    List<String> released = Files.readAllLines(file);
    CodecSchema messages = CodecSchema.collectCallers("of");
    messages.addType(Service.class);
    // Log entries and snapshots carry the stored types between nodes.
    String text = messages.formatText() + CodecSchema.collectCallers("ofStored").formatText();
    String digest =
        HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
    Field version =
        Class.forName("dev.muro.net.netty.PeerConnection").getDeclaredField("PROTOCOL_VERSION");
    version.setAccessible(true);

    assertThat(version.getInt(null))
        .as("PeerConnection.PROTOCOL_VERSION, which must increase when a released message changes")
        .isGreaterThanOrEqualTo(
            Integer.parseInt(released.getFirst()) + (released.contains(digest) ? 0 : 1));
    if (IS_PINNING) {
      Files.write(file, List.of(String.valueOf(version.getInt(null)), digest));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "T record a:int b:int, T record a:int b:int +c:int, true",
    "T sealed 0=A, T sealed 0=A 1=B, true",
    "T record a:int b:int, T record a:int b:int c:int, false",
    "T record a:int b:int, T record b:int a:int, false",
    "T record a:int b:int, T record a:int, false",
    "T record a:String, T record a:String?, false",
    "T enum 0=A 1=B, T enum 0=A 1=C 2=B, false",
    "T record a:int, U record a:int, false"
  })
  void onlyAdditionsAtTheEndAreCompatible(String released, String current, boolean isCompatible) {
    assertThat(
            CodecSchema.parseText(current).findIncompatibilities(CodecSchema.parseText(released)))
        .hasSize(isCompatible ? 0 : 1);
  }
}
