package dev.muro.cli.cluster;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.muro.cli.cluster.HostLayout.Member;
import dev.muro.cli.topology.Topology;
import dev.muro.wan.WanConfig;
import java.lang.management.ManagementFactory;
import java.util.List;

/** Where a cluster's link emulators run, and which routes and ports each process has. */
sealed interface EmulatorLayout permits SingleHostEmulatorLayout, SiteEmulatorLayout {
  /** One emulator process. */
  record EmulatorProcess(int controlPort, List<WanConfig.Route> routes) {}

  /** Returns the layout for hosts whose limit on open files is that of this process. */
  static EmulatorLayout create(Topology topology, HostLayout hosts, PortLayout ports) {
    long fileLimit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    // The slack is for the JVM's own files, uneven shares and reconnections.
    long socketsPerProcess = fileLimit / 5 * 4;
    return hosts.listHosts().size() == 1
        ? new SingleHostEmulatorLayout(topology, hosts, ports, socketsPerProcess)
        : new SiteEmulatorLayout(topology, hosts, ports, socketsPerProcess);
  }

  /** Returns the port of its site's emulator host that {@code source} dials for a remote node. */
  int getDialPort(Member source, Member destination);

  /** Returns the processes that run on {@code host}, if any. */
  List<EmulatorProcess> listProcesses(String host);
}
