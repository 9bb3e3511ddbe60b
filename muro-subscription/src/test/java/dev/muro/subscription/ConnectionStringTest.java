package dev.muro.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionStringTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "host=::1 port=5433 dbname='a b' user=it\\'s password='se+cret \\\\'",
        "  host = ::1\tport= 5433 dbname=a\\ b user='it\\'s' password=se+cret\\ \\\\ sslmode='' ",
        "postgresql://it's:se+cret%20%5C@[::1]:5433/a%20b",
        "postgres://[::1]:5433?dbname=a%20b&user=it%27s&password=se+cret%20%5C"
      })
  void bothFormsHaveTheSameParameters(String text) {
    ConnectionString parsed = ConnectionString.parse(text, UnaryOperator.identity());
    assertThat(parsed.encryptedPassword()).isEqualTo("se+cret \\");
    assertThat(parsed.formatWithoutPassword())
        .isEqualTo("host=::1 port=5433 dbname='a b' user='it\\'s'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "host=h user=u password='secret",
        "host=h user=u password=my secret",
        "host=h user=u secret=1",
        "host=a,b user=u password=secret",
        "host=h/x?secret user=u",
        "host=h user=u port=secret",
        "user=u password=secret",
        "postgresql://u:secret%@h/d",
        "postgresql://u:secret@h/d?secret"
      })
  void anErrorQuotesNothing(String text) {
    assertThatThrownBy(() -> ConnectionString.parse(text, UnaryOperator.identity()))
        .hasMessageStartingWith("invalid connection string")
        .hasMessageNotContaining("secret");
  }
}
