package dev.tenure.e2e.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackCertificate;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ClientFrameCodec;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import tools.jackson.databind.json.JsonMapper;

/** A blocking client that writes HTTP and WebSocket bytes itself, valid or not. */
public final class RawConnection implements AutoCloseable {
  static final int TEXT = 0x81;
  public static final int BINARY = 0x82;
  public static final int CLOSE = 0x88;
  public static final int PING = 0x89;
  public static final int PONG = 0x8a;
  public static final String FRAMED = "Sec-WebSocket-Protocol: tenure.v1";
  private static final int READ_TIMEOUT_MILLIS = 60_000;

  /** Header names are in lower case. */
  public record Reply(int status, Map<String, String> headers, String body) {
    /** Returns a problem document as "STATUS CODE OUTCOME". */
    String describeProblem() {
      assertThat(headers).as(body).containsEntry("content-type", "application/problem+json");
      var problem = JsonMapper.shared().readTree(body);
      return "%d %s %s"
          .formatted(status, problem.get("code").asString(), problem.get("outcome").asString());
    }
  }

  public record WebSocketMessage(int firstByte, byte[] payload) {}

  private final Socket socket;
  private final DataInputStream input;
  private final Queue<ServerFrame> frames = new ArrayDeque<>();

  RawConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  public static RawConnection connect(LocalNode node) throws IOException {
    return connect(node, SocketFactory.getDefault());
  }

  public static RawConnection connect(LocalNode node, SocketFactory sockets) throws IOException {
    return new RawConnection(
        sockets.createSocket(node.getUrl().getHost(), node.getUrl().getPort()));
  }

  /** Sets the kernel's receive buffer before the handshake, which announces its window. */
  public static RawConnection connect(LocalNode node, SocketFactory sockets, int receiveBufferBytes)
      throws IOException {
    Socket socket = sockets.createSocket();
    socket.setReceiveBufferSize(receiveBufferBytes);
    socket.connect(new InetSocketAddress(node.getUrl().getHost(), node.getUrl().getPort()));
    return new RawConnection(socket);
  }

  public static SSLContext createTrustingContext(LoopbackCertificate trusted) throws IOException {
    return createTrustingContext(trusted, new SecureRandom());
  }

  public static SSLContext createTrustingContext(LoopbackCertificate trusted, SecureRandom random)
      throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient().sslProvider(SslProvider.JDK).secureRandom(random);
    return ((JdkSslContext) builder.trustManager(trusted.certificateFile().toFile()).build())
        .context();
  }

  /** Sends one request on a connection of its own. */
  static Reply fetch(LocalNode node, String methodAndTarget, String body, String... headers)
      throws IOException {
    try (RawConnection connection = connect(node)) {
      connection.writeRequest(methodAndTarget, body, headers);
      return connection.readReply();
    }
  }

  static RawConnection openWebSocket(LocalNode node, String target, String... headers)
      throws IOException {
    RawConnection connection = connect(node);
    Reply reply = connection.requestUpgrade(target, headers);
    assertThat(reply.status()).as(reply.body()).isEqualTo(101);
    return connection;
  }

  /** Opens a tenure.v1 socket and sends its Hello. */
  static RawConnection openSession(LocalNode node, String target, String token) throws IOException {
    RawConnection connection = openWebSocket(node, target, FRAMED);
    connection.writeFrames(createHello(token));
    return connection;
  }

  public static ClientFrame.Hello createHello(String token) {
    return new ClientFrame.Hello(
        UUID.randomUUID().toString(), token, Position.START, 0, 0, List.of());
  }

  /** The caller then has a timeout of its own, and closes this connection. */
  public void disableReadTimeout() throws IOException {
    socket.setSoTimeout(0);
  }

  public Reply requestUpgrade(String target, String... headers) throws IOException {
    var lines = new ArrayList<>(List.of(headers));
    lines.addAll(
        List.of(
            "Connection: Upgrade",
            "Upgrade: websocket",
            "Sec-WebSocket-Version: 13",
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA=="));
    writeRequest("GET " + target, "", lines.toArray(String[]::new));
    return readReply();
  }

  public void writeRequest(String methodAndTarget, String body, String... headers)
      throws IOException {
    var text = new StringBuilder(methodAndTarget + " HTTP/1.1\r\nHost: localhost\r\n");
    Arrays.stream(headers).forEach(header -> text.append(header).append("\r\n"));
    writeText(text + "Content-Length: " + body.length() + "\r\n\r\n" + body);
  }

  /** Writes one byte for each character. */
  public void writeText(String text) throws IOException {
    writeBytes(text.getBytes(ISO_8859_1));
  }

  void writeBytes(byte[] bytes) throws IOException {
    writeBytes(bytes, 0, bytes.length);
  }

  public void writeBytes(byte[] bytes, int offset, int length) throws IOException {
    socket.getOutputStream().write(bytes, offset, length);
  }

  /** Throws if the connection ends first. */
  public void skipBytes(int byteCount) throws IOException {
    input.skipNBytes(byteCount);
  }

  Reply readReply() throws IOException {
    Reply head = readReplyHead();
    int length = Integer.parseInt(head.headers().getOrDefault("content-length", "0"));
    return new Reply(
        head.status(), head.headers(), new String(input.readNBytes(length), ISO_8859_1));
  }

  public Reply readReplyHead() throws IOException {
    int status = Integer.parseInt(readLine().split(" ", 3)[1]);
    var headers = new HashMap<String, String>();
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
    }
    return new Reply(status, headers, "");
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (int next = input.readUnsignedByte(); next != '\n'; next = input.readUnsignedByte()) {
      line.append((char) next);
    }
    return line.toString().strip();
  }

  /** Writes a frame header with a mask of zeros, which leaves the payload as it is. */
  void writeMessageHeader(int firstByte, int length) throws IOException {
    var header = ByteBuffer.allocate(14).put((byte) firstByte);
    if (length < 126) {
      header.put((byte) (0x80 | length));
    } else if (length <= 0xffff) {
      header.put((byte) 0xfe).putShort((short) length);
    } else {
      header.put((byte) 0xff).putLong(length);
    }
    writeBytes(Arrays.copyOf(header.array(), header.position() + 4));
  }

  public synchronized void writeMessage(int firstByte, byte[] payload) throws IOException {
    writeMessageHeader(firstByte, payload.length);
    writeBytes(payload);
  }

  public void writeFrames(ClientFrame... clientFrames) throws IOException {
    var writer = new ByteWriter();
    Arrays.stream(clientFrames).forEach(frame -> ClientFrameCodec.writeFrame(writer, frame));
    writeMessage(BINARY, writer.toByteArray());
  }

  public WebSocketMessage readMessage() throws IOException {
    int firstByte = input.readUnsignedByte();
    int shortLength = input.readUnsignedByte();
    int length =
        switch (shortLength) {
          case 126 -> input.readUnsignedShort();
          case 127 -> (int) input.readLong();
          default -> shortLength;
        };
    byte[] payload = new byte[length];
    input.readFully(payload);
    return new WebSocketMessage(firstByte, payload);
  }

  /** Skips to the next frame of {@code type}. An unexpected Close fails the test. */
  <T extends ServerFrame> T readFrame(Class<T> type) throws IOException {
    while (true) {
      ServerFrame frame = frames.poll();
      if (type.isInstance(frame)) {
        return type.cast(frame);
      }
      assertThat(frame instanceof ServerFrame.Close).as("unexpected %s", frame).isFalse();
      if (frame == null) {
        WebSocketMessage message = readMessage();
        if (message.firstByte() != PING) {
          assertThat(message.firstByte()).isEqualTo(BINARY);
          frames.addAll(ServerFrameCodec.decodeAll(message.payload()));
        }
      }
    }
  }

  /** Reads a Close frame and the end of the socket, as "CODE STATUS_CODE". */
  String readFailure() throws IOException {
    return readFrame(ServerFrame.Close.class).error().code() + " " + readCloseStatusCode();
  }

  int readCloseStatusCode() throws IOException {
    WebSocketMessage message = readMessage();
    assertThat(message.firstByte()).isEqualTo(CLOSE);
    return ByteBuffer.wrap(message.payload()).getShort();
  }

  /** Discards input until the node closes the connection, or throws at the read timeout. */
  void readUntilClosed() throws IOException {
    try {
      input.transferTo(OutputStream.nullOutputStream());
    } catch (SocketException _) {
      // A reset is a close as well.
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
