package dev.muro.server.status;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.net.Transport;
import java.util.concurrent.Executor;

/** What a service needs to ask other nodes and to answer them. */
public record PeerContext(
    Environment environment, ClusterTopology topology, Transport transport, Executor executor) {}
