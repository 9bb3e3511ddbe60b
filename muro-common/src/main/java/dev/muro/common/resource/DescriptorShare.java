package dev.muro.common.resource;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the process's limit of file descriptors among the uses that grow with clients or data.
 * The remaining 18% are for the log, authenticated peers, column blocks and the JVM, since a node
 * that cannot create a log segment must stop.
 */
public enum DescriptorShare {
  SQL_CONNECTIONS(56),
  TABLE_FILES(10),
  SEGMENT_FILES(5),
  SPILL_FILES(6),
  PEER_HANDSHAKES(3),
  HTTP_CONNECTIONS(2);

  private static final UnixOperatingSystemMXBean OPERATING_SYSTEM =
      (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  /**
   * The HTTP server's limit is fixed at its start. If {@code RLIMIT_NOFILE} is lowered later, the
   * SQL connections make up for the excess.
   */
  public static final int MAX_HTTP_CONNECTION_COUNT =
      Math.min(256, HTTP_CONNECTIONS.computeLimit());

  private final int percent;

  DescriptorShare(int percent) {
    this.percent = percent;
  }

  /**
   * Returns this share of the current {@code RLIMIT_NOFILE}, which can change while a node runs.
   */
  public int computeLimit() {
    long onePercent = OPERATING_SYSTEM.getMaxFileDescriptorCount() / 100;
    long excessCount =
        this == SQL_CONNECTIONS
            ? Math.max(0, MAX_HTTP_CONNECTION_COUNT - onePercent * HTTP_CONNECTIONS.percent)
            : 0;
    return Math.clamp(onePercent * percent - excessCount, 1, Integer.MAX_VALUE);
  }
}
