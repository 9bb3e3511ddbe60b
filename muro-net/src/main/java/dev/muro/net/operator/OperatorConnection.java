package dev.muro.net.operator;

import dev.muro.common.Bytes;
import dev.muro.net.Transport;
import dev.muro.net.operator.PasswordProof.Sender;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.security.PublicKey;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An accepted connection of the operator channel. Confined to the node loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel whose write fails.
final class OperatorConnection extends ByteToMessageDecoder {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorConnection.class);

  /** The states in their order, each with the size of the longest message that it accepts. */
  private enum State {
    AWAITING_PROOF(
        PasswordProof.NONCE_BYTES + PasswordProof.PROOF_BYTES + OperatorKey.SIGNATURE_BYTES),
    AWAITING_CALL(Transport.MAX_MESSAGE_BYTES),
    ANSWERING(-1);

    final int maxMessageBytes;

    State(int maxMessageBytes) {
      this.maxMessageBytes = maxMessageBytes;
    }
  }

  private final OperatorService service;
  private final ChannelCredentials credentials;
  private final PublicKey serverKey;
  private final Runnable onAuthentication;
  private final Bytes serverNonce = PasswordProof.generateNonce();
  private State state = State.AWAITING_PROOF;
  private boolean isOperator;
  private boolean hasRefusedProof;

  OperatorConnection(
      OperatorService service,
      ChannelCredentials credentials,
      PublicKey serverKey,
      Runnable onAuthentication) {
    this.service = service;
    this.credentials = credentials;
    this.serverKey = serverKey;
    this.onAuthentication = onAuthentication;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    writeMessage(context, serverNonce);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    long length = input.getUnsignedInt(input.readerIndex());
    if (length > state.maxMessageBytes) {
      state = State.ANSWERING;
      input.skipBytes(input.readableBytes());
      context.close();
    } else if (input.readableBytes() >= Integer.BYTES + length) {
      byte[] message = new byte[(int) length];
      input.skipBytes(Integer.BYTES).readBytes(message);
      if (state == State.AWAITING_PROOF) {
        verifyClient(context, Bytes.wrap(message));
      } else {
        state = State.ANSWERING;
        service.submitCall(
            Bytes.wrap(message), isOperator, outcome -> writeLastMessage(context, outcome));
      }
    }
  }

  private void verifyClient(ChannelHandlerContext context, Bytes message) {
    int nonceLength = Math.min(message.length(), PasswordProof.NONCE_BYTES);
    Bytes nonces = serverNonce.concat(message.slice(0, nonceLength));
    int proofEnd = Math.min(message.length(), nonceLength + PasswordProof.PROOF_BYTES);
    Bytes clientProof = message.slice(nonceLength, proofEnd);
    Bytes signature = message.slice(proofEnd, message.length());
    PasswordProof passwordProof = credentials.passwordProof();
    PasswordProof proof = credentials.nodeProof();
    if (passwordProof != null
        && passwordProof.isValid(clientProof, Sender.CLIENT, nonces, serverKey)) {
      proof = passwordProof;
      isOperator = true;
    } else if (proof.isValid(clientProof, Sender.CLIENT, nonces, serverKey)) {
      isOperator =
          !signature.isEmpty() && credentials.key().isValidSignature(signature, nonces, serverKey);
    } else if (!hasRefusedProof) {
      // An operator first offers the proof that earlier releases need.
      hasRefusedProof = true;
      writeMessage(context, Bytes.EMPTY);
      return;
    } else {
      state = State.ANSWERING;
      writeLastMessage(context, Bytes.EMPTY);
      return;
    }
    state = State.AWAITING_CALL;
    onAuthentication.run();
    writeMessage(context, proof.computeProof(Sender.SERVER, nonces, serverKey));
  }

  private static void writeLastMessage(ChannelHandlerContext context, Bytes message) {
    writeMessage(context, message).addListener(ChannelFutureListener.CLOSE);
  }

  private static ChannelFuture writeMessage(ChannelHandlerContext context, Bytes message) {
    return context.writeAndFlush(
        context.alloc().buffer().writeInt(message.length()).writeBytes(message.unwrap()));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the operator's connection {}: {}", context.channel(), cause.toString());
    context.close();
  }
}
