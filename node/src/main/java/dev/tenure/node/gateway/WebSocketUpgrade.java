package dev.tenure.node.gateway;

import dev.tenure.api.Principal;
import dev.tenure.node.script.ScriptResponse;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.Limits;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A validated WebSocket handshake. Thread: the connection's. */
final class WebSocketUpgrade {
  private static final String RESERVED_SUBPROTOCOL_PREFIX = "tenure.";
  private static final Pattern ATTEMPT_OFFER =
      Pattern.compile(Pattern.quote(ClientFrame.ATTEMPT_OFFER_PREFIX) + "([0-9]{1,9})");
  static final String WEBSOCKET_VERSION = "13";

  private final ClientConnection connection;
  private final HttpRequest request;
  private final ObjectRequest objectRequest;
  private final List<String> offers;
  private SocketAdmission.Decision decision = SocketAdmission.Decision.ADMIT;
  private @Nullable String subprotocol;
  private @Nullable ScriptResponse scriptResponse;
  private HttpHeaders scriptHeaders = EmptyHttpHeaders.INSTANCE;

  WebSocketUpgrade(ClientConnection connection, HttpRequest request, ObjectRequest objectRequest)
      throws RequestRejectedException {
    this.connection = connection;
    this.request = request;
    this.objectRequest = objectRequest;
    HttpHeaders headers = request.headers();
    if (!request.method().equals(HttpMethod.GET)
        || !headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
        || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, WEBSOCKET_VERSION, false)
        || !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)) {
      throw new RequestRejectedException(
          ErrorCode.BAD_REQUEST,
          "a WebSocket upgrade needs GET, Connection: Upgrade, Sec-WebSocket-Key"
              + " and Sec-WebSocket-Version: 13");
    }
    if (objectRequest.lastPosition() != null) {
      throw new RequestRejectedException(
          ErrorCode.BAD_REQUEST,
          "Tenure-Last-Position cannot be checked in a WebSocket upgrade; send it in an HTTP"
              + " request, or as the lastPosition of a tenure.v1 Hello");
    }
    offers =
        headers.getAll(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL).stream()
            .flatMap(value -> Arrays.stream(value.split(",", -1)))
            .map(String::strip)
            .filter(offer -> !offer.isEmpty())
            .toList();
    subprotocol = selectSubprotocol(offers);
  }

  static boolean isRequested(HttpRequest request) {
    return request.headers().contains(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true);
  }

  /** Whether another node has asked the client to move here, at a pace that this one sets. */
  static boolean isMove(HttpRequest request) {
    return request
        .headers()
        .containsValue(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, ClientFrame.MOVE_OFFER, false);
  }

  /**
   * Selects tenure.v1, or else the first offer: a browser fails a socket that has none selected.
   */
  private static @Nullable String selectSubprotocol(List<String> offers)
      throws RequestRejectedException {
    if (offers.contains(ClientFrame.SUBPROTOCOL)) {
      return ClientFrame.SUBPROTOCOL;
    }
    if (offers.stream().anyMatch(offer -> offer.startsWith(RESERVED_SUBPROTOCOL_PREFIX))) {
      throw new RequestRejectedException(
          ErrorCode.BAD_REQUEST,
          "this node speaks %s, but the client offers %s"
              .formatted(ClientFrame.SUBPROTOCOL, offers));
    }
    return offers.isEmpty() ? null : offers.getFirst();
  }

  /** Returns the N of the offer {@code tenure.attempt-N}, or 0. */
  private int findAttemptNumber() {
    for (String offer : offers) {
      Matcher matcher = ATTEMPT_OFFER.matcher(offer);
      if (matcher.matches()) {
        return Integer.parseInt(matcher.group(1));
      }
    }
    return 0;
  }

  boolean isFramed() {
    return ClientFrame.SUBPROTOCOL.equals(subprotocol);
  }

  /** Answers with the subprotocol and the headers of a script's {@code response}. */
  void acceptAsScript(ScriptResponse response) throws RequestRejectedException {
    if (isFramed()) {
      throw new RequestRejectedException(
          ErrorCode.BAD_REQUEST, "tenure.v1 is served only at /objects/TYPE/NAME");
    }
    scriptResponse = response;
    scriptHeaders = HttpReply.createAnswer(101, response.getHeaders(), new byte[0]).headers();
    for (var header : response.getHeaders()) {
      if (HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL.contentEqualsIgnoreCase(header.getKey())
          && offers.contains(header.getValue())) {
        subprotocol = header.getValue();
      }
    }
  }

  void setDecision(SocketAdmission.Decision decision) {
    this.decision = decision;
  }

  /** Switches the connection to WebSocket. {@code principal} is null if a Hello will supply it. */
  void complete(GatewayShard shard, @Nullable Principal principal) {
    int maxPlainBytes =
        scriptResponse == null ? Limits.MAX_MESSAGE_BYTES : Limits.MAX_SCRIPT_MESSAGE_BYTES;
    int maxMessageBytes = isFramed() ? Limits.MAX_CLIENT_WEBSOCKET_MESSAGE_BYTES : maxPlainBytes;
    var handler =
        new WebSocketHandler(
            connection, shard, objectRequest, isFramed(), maxMessageBytes, decision);
    if (offers.contains(ClientFrame.SPLIT_FRAMES_OFFER)) {
      handler.enableSplitFrames();
    }
    connection.setProtocol(handler);
    ChannelFuture handshake = connection.channel.writeAndFlush(createResponse());
    connection
        .channel
        .pipeline()
        .replace(HttpResponseEncoder.class, "wsencoder", new WebSocket13FrameEncoder(false));
    var _ =
        handshake.addListener(
            written -> {
              handler.handleHandshakeWritten(findAttemptNumber());
              if (!written.isSuccess()) {
                connection.closeAfterException(written.cause());
              } else if (scriptResponse != null
                  && scriptResponse.findUpgrade() instanceof ScriptResponse.Closing closing) {
                handler.sendAndClose(closing.messages(), closing.code(), closing.reason());
              } else if (principal != null) {
                handler.openSession(principal, null);
              }
              connection.resumeInput();
            });
  }

  /** Netty's handshaker cannot be used, because it installs its own frame decoder. */
  private DefaultFullHttpResponse createResponse() {
    var response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.SWITCHING_PROTOCOLS);
    if (scriptResponse != null) {
      response
          .headers()
          .add(scriptHeaders)
          .remove(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL)
          .remove(HttpHeaderNames.SEC_WEBSOCKET_EXTENSIONS);
    }
    response
        .headers()
        .set(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET)
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE)
        .set(
            HttpHeaderNames.SEC_WEBSOCKET_ACCEPT,
            computeAcceptValue(request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_KEY)));
    if (subprotocol != null) {
      response.headers().set(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, subprotocol);
    }
    return response;
  }

  /** RFC 6455, section 4.2.2. */
  private static String computeAcceptValue(String key) {
    String input = key + WebSocketServerHandshaker13.WEBSOCKET_13_ACCEPT_GUID;
    try {
      return Base64.getEncoder()
          .encodeToString(
              MessageDigest.getInstance("SHA-1").digest(input.getBytes(StandardCharsets.US_ASCII)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-1", e);
    }
  }
}
