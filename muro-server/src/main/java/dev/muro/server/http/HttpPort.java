package dev.muro.server.http;

import java.net.InetSocketAddress;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Where a node serves HTTP, or HTTPS if {@code tls} is not null. */
public record HttpPort(InetSocketAddress address, @Nullable SSLContext tls) {}
