package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCertificatesTest {
  @Test
  void authorityKeyIsNotStored(@TempDir Path directory) throws IOException {
    NodeId node = new NodeId(0);
    ClusterCertificates.generate(directory, List.of(node));

    TlsFiles expected = TlsFiles.resolve(directory, node);
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files)
          .containsExactlyInAnyOrder(
              expected.caCertificate(), expected.certificate(), expected.privateKey());
    }
  }
}
