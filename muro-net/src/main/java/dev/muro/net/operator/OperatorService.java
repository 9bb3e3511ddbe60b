package dev.muro.net.operator;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Invariants;
import io.netty.channel.Channel;
import java.io.IOException;
import java.security.PublicKey;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's side of the operator channel. Thread-safe. */
public final class OperatorService {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorService.class);

  /** Answers a request, and may block. The caller gets the message of an exception. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    R handleRequest(Q request) throws IOException;
  }

  private final ChannelCredentials credentials;
  private final Executor executor;
  private final Map<String, Handler<Bytes, Bytes>> handlers = new ConcurrentHashMap<>();
  private final Set<String> nodeOperationNames = ConcurrentHashMap.newKeySet();

  /**
   * {@code password} may be a verifier; see {@link OperatorKey}. Handlers run on {@code executor}.
   */
  public OperatorService(String password, Executor executor) {
    this.credentials = ChannelCredentials.of(password);
    this.executor = executor;
  }

  /**
   * Like {@link #register}, but also serves callers that have only the verifier, as a removed node
   * does. So {@code operation} must show no data, and change nothing without a further secret.
   */
  public <Q, R> void registerForNodes(Operation<Q, R> operation, Handler<Q, R> handler) {
    nodeOperationNames.add(operation.name());
    register(operation, handler);
  }

  /** Sets the one handler of {@code operation}. Requests that arrive before that are refused. */
  public <Q, R> void register(Operation<Q, R> operation, Handler<Q, R> handler) {
    Handler<Bytes, Bytes> encodingHandler =
        request ->
            operation
                .responseCodec()
                .encode(handler.handleRequest(operation.requestCodec().decode(request)));
    Invariants.check(
        handlers.putIfAbsent(operation.name(), encodingHandler) == null,
        "operation %s already has a handler",
        operation.name());
  }

  /**
   * Serves one request on {@code channel}, whose TLS handshake has presented {@code serverKey}.
   *
   * @param onAuthentication runs once the caller has proven the password
   */
  public void serveConnection(Channel channel, PublicKey serverKey, Runnable onAuthentication) {
    channel
        .pipeline()
        .addLast(new OperatorConnection(this, credentials, serverKey, onAuthentication));
  }

  void submitCall(Bytes call, boolean isOperator, Consumer<Bytes> reply) {
    executor.execute(
        () -> reply.accept(Codec.of(Operation.Outcome.class).encode(runCall(call, isOperator))));
  }

  private Operation.Outcome runCall(Bytes encoded, boolean isOperator) {
    try {
      Operation.Call call = Codec.of(Operation.Call.class).decode(encoded);
      Handler<Bytes, Bytes> handler = handlers.get(call.operationName());
      if (handler != null && !isOperator && !nodeOperationNames.contains(call.operationName())) {
        throw new IOException(
            "the operation %s needs the cluster's password, not its verifier; set MURO_PASSWORD, or use the cluster.json that has it"
                .formatted(call.operationName()));
      }
      return handler == null
          ? new Operation.Refusal(
              "the node does not serve the operation " + call.operationName() + " now")
          : new Operation.Answer(handler.handleRequest(call.request()));
    } catch (IOException | RuntimeException e) {
      LOG.info("refused an operator's request: {}", e.toString());
      return new Operation.Refusal(Objects.requireNonNullElse(e.getMessage(), e.toString()));
    }
  }
}
