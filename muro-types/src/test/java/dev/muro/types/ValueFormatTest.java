package dev.muro.types;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.types.json.Json;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Stored keys and rows depend on these bytes, which release 0.2.0 wrote. */
class ValueFormatTest {
  @Test
  void keysAndRowsHaveFixedBytes() {
    assertEncodings(null, "7e", "0100");
    assertEncodings(true, "03", "0102");
    assertEncodings(-300L, "0efed4", "0103d704");
    assertEncodings(new BigDecimal("-12.50"), "20eefdf2ccff", "0104c31304");
    assertEncodings(
        new BigDecimal("123456789012345678901.5"),
        "2211150d23394f5b0d23394f5b1000",
        "01050942ed123b0bd8203a1702");
    assertEncodings(1.5f, "2928183ff8000000000000", "010f3fc00000");
    assertEncodings(-2.25, "2808bffdffffffffffff", "0106c002000000000000");
    assertEncodings("é", "30c3a900", "010702c3a9");
    assertEncodings(new PaddedString("a", 2), "326100", "010e016102");
    assertEncodings(Bytes.of(0, 1, 255), "3101010102ff00", "010d030001ff");
    assertEncodings(
        new UUID(1, 2),
        "5000000000000000010000000000000002",
        "010c00000000000000010000000000000002");
    assertEncodings(LocalDate.of(2026, 2, 3), "40125007", "01088ec002");
    assertEncodings(LocalTime.of(4, 5), "44160d5e9c473800", "011000000d5e9c473800");
    assertEncodings(
        LocalDateTime.of(2026, 2, 3, 4, 5), "41170649e38b13d300", "0109000649e38b13d300");
    assertEncodings(
        Instant.ofEpochSecond(1_770_000_000), "42170649ce3d40a000", "010a000649ce3d40a000");
    assertEncodings(new Interval(1, 2, 3), "4311201103", "010b00000001000000020000000000000003");
    assertEncodings(new Json("[1]", true), "520311041101021102221101020b010100", "0113035b315d");
    assertEncodings(SqlArray.of(Arrays.asList(1L, null), false), "6011017e01", "011402030200");
  }

  @Test
  void infinitiesHaveFixedBytes() {
    assertEncodings(LocalDate.MIN, "400baaf5cec326", "0108b3f389a3a115");
    assertEncodings(LocalDate.MAX, "4015550a1b48f7", "0108eea3daa1a115");
    assertEncodings(LocalDateTime.MIN, "41088000000000000000", "01098000000000000000");
    assertEncodings(LocalDateTime.MAX, "41187fffffffffffffff", "01097fffffffffffffff");
    assertEncodings(Instant.MIN, "42088000000000000000", "010a8000000000000000");
    assertEncodings(Instant.MAX, "42187fffffffffffffff", "010a7fffffffffffffff");
  }

  private static void assertEncodings(@Nullable Object value, String keyHex, String rowHex) {
    @Nullable Object[] row = {value};
    assertThat(HexFormat.of().formatHex(KeyCodec.encode(row).unwrap())).isEqualTo(keyHex);
    assertThat(HexFormat.of().formatHex(RowCodec.encode(row).unwrap())).isEqualTo(rowHex);
  }
}
