package dev.muro.server.tls;

import dev.muro.net.netty.CertifiedKey;
import dev.muro.net.netty.TlsFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reloads a certificate when its file changes, and warns before it expires. */
public final class CertificateMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateMonitor.class);
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);
  private static final Duration WARNING_INTERVAL = Duration.ofHours(1);

  /** Starts to use a certificate, or rejects it. */
  public interface Listener {
    void useKey(CertifiedKey key) throws IOException;
  }

  private final TlsFiles files;
  private final Listener listener;
  private byte @Nullable [] loadedContent;
  private volatile Instant expiry = Instant.EPOCH;
  private Instant nextWarningTime = Instant.EPOCH;

  /** Passes the current certificate to {@code listener}. */
  public CertificateMonitor(TlsFiles files, Listener listener) throws IOException {
    this.files = files;
    this.listener = listener;
    loadIfChanged();
  }

  public Instant getExpiry() {
    return expiry;
  }

  /** Checks the files once. If that fails, the former certificate stays in use. */
  public void checkFiles() {
    Instant now = Instant.now();
    if (now.plus(WARNING_PERIOD).isAfter(expiry) && now.isAfter(nextWarningTime)) {
      LOG.warn("the certificate {} is valid only until {}", files.certificate(), expiry);
      nextWarningTime = now.plus(WARNING_INTERVAL);
    }
    try {
      loadIfChanged();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void loadIfChanged() throws IOException {
    byte[] content = Files.readAllBytes(files.certificate());
    if (!Arrays.equals(content, loadedContent)) {
      CertifiedKey key = files.readCertifiedKey();
      if (key.getExpiry().isBefore(Instant.now()) && key.getExpiry().isBefore(expiry)) {
        throw new IOException(
            "the certificate " + files.certificate() + " has expired at " + key.getExpiry());
      }
      listener.useKey(key);
      expiry = key.getExpiry();
      loadedContent = content;
    }
  }
}
