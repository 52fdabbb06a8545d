package dev.tenure.testkit;

import dev.tenure.api.Codec;
import dev.tenure.api.ObjectId;
import dev.tenure.client.Reply;
import dev.tenure.client.protocol.CallResult;
import dev.tenure.client.protocol.ClientSession;
import dev.tenure.client.protocol.Mirror;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.simulation.fleet.SimulatedClient;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** A {@code tenure.v1} connection. Like a real client, it reconnects and resends by itself. */
public final class TestConnection implements AutoCloseable {
  private final TestCluster cluster;
  private final ClientSession session;
  private final List<byte[]> messages = new ArrayList<>();
  private final Map<Long, byte[]> presenceByConnection = new LinkedHashMap<>();
  private boolean wasAttached;

  TestConnection(
      TestCluster cluster,
      ObjectId objectId,
      Function<ClientFrame.Hello, SessionRequest> requestFactory) {
    this.cluster = cluster;
    // Entering through another node lets the socket survive a failover, which runs onResume.
    SimulatedNode owner = cluster.findOwner(objectId);
    var client =
        new SimulatedClient(cluster.getFleet(), objectId, requestFactory, new FrameRecorder());
    client.enableMoves();
    client.setNodeFilter(node -> !node.equals(owner));
    session = client.getSession();
    cluster.waitUntil(
        "the connection is attached",
        () -> session.isAttached() || session.getTerminalError() != null);
    client.setNodeFilter(_ -> true);
    HostError error = session.getTerminalError();
    if (error != null) {
      throw new CallFailedException(error);
    }
  }

  /** Sends a message, and returns its confirmation or throws {@link CallFailedException}. */
  public Reply send(byte[] payload) {
    return waitForReply(callback -> session.send(payload.clone(), callback));
  }

  public Reply send(String text) {
    return send(Codec.STRING.encode(text));
  }

  /** Runs {@code onQuery}, and returns its answer or throws {@link CallFailedException}. */
  public Reply query(byte[] payload) {
    return waitForReply(callback -> session.query(payload.clone(), callback));
  }

  /** Returns the entries under a prefix that the object has subscribed this connection to. */
  public NavigableMap<String, byte[]> readMirror(String prefix) {
    cluster.deliverOutput();
    Mirror mirror = session.findMirror(prefix);
    if (mirror == null) {
      throw new IllegalStateException("the connection is not subscribed to the prefix " + prefix);
    }
    return new TreeMap<>(mirror.getEntries());
  }

  /** Returns what the object has sent or broadcast to this connection since the last call. */
  public List<byte[]> takeMessages() {
    cluster.deliverOutput();
    List<byte[]> received = List.copyOf(messages);
    messages.clear();
    return received;
  }

  /** Returns the presence info of each connection that has announced itself. */
  public List<byte[]> readPresence() {
    cluster.deliverOutput();
    return List.copyOf(presenceByConnection.values());
  }

  /** Closes the socket, and lets the object's {@code onClose} run. */
  @Override
  public void close() {
    session.close(HostError.of(ErrorCode.BAD_REQUEST, "the test has closed this connection"));
    cluster.deliverSocketClose();
  }

  private Reply waitForReply(Consumer<Consumer<CallResult>> call) {
    return switch (cluster.waitForResult("the object answers", call)) {
      case CallResult.Success success -> new Reply(success.position(), success.reply());
      case CallResult.ReplyErased erased -> new Reply(erased.position(), new byte[0], true);
      case CallResult.Rejected rejected -> throw new CallFailedException(rejected.error());
      case CallResult.Failed failed -> throw new CallFailedException(failed.error());
    };
  }

  private final class FrameRecorder implements SessionListener {
    @Override
    public void onFrame(ServerFrame frame) {
      switch (frame) {
        case ServerFrame.Message message -> messages.add(message.payload());
        case ServerFrame.Welcome _ -> {
          wasAttached = true;
          presenceByConnection.clear();
        }
        // A client would report a temporary refusal and retry, but the test is blocked meanwhile.
        case ServerFrame.Close(HostError error) when !wasAttached -> session.close(error);
        case ServerFrame.Presence presence ->
            presenceByConnection.compute(
                presence.connectionId(), (_, _) -> presence.joined() ? presence.info() : null);
        default -> {}
      }
    }
  }
}
