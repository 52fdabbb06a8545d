package dev.tenure.simulation.actor;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.PlainMessage;
import dev.tenure.core.session.output.OutputSocket;
import dev.tenure.core.session.routing.ClientSession;
import dev.tenure.core.session.routing.ClientSocket;
import dev.tenure.core.session.routing.SessionRequest;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A WebSocket without a client library, which records every frame that it receives. */
final class TestSocket implements ClientSocket, OutputSocket {
  /** What the network holds for a client that does not read. */
  private static final int BUFFER_BYTES = 256 << 10;

  final List<ServerFrame> frames = new ArrayList<>();
  final List<String> plainMessages = new ArrayList<>();

  /** The arrays that held the State and Change frames. */
  final Set<byte[]> buffers = Collections.newSetFromMap(new IdentityHashMap<>());

  long connectionId;
  int closeCode;
  int packetCount;
  boolean isServerReading = true;

  private final ObjectFleet fleet;
  private final SimulatedProcess loop;
  private ClientSession session;
  private long nextNumber;
  private boolean isReading = true;
  private long unreadBytes;
  private final List<EncodedFrame> queuedFrames = new ArrayList<>();

  /** Opens a plain socket if {@code hello} is null. */
  TestSocket(ObjectFleet fleet, SimulatedNode gateway, ObjectId objectId, ClientFrame.Hello hello) {
    this(fleet, gateway, objectId, Principal.named("user"), hello);
  }

  TestSocket(
      ObjectFleet fleet,
      SimulatedNode gateway,
      ObjectId objectId,
      Principal principal,
      ClientFrame.Hello hello) {
    this(
        fleet,
        gateway,
        new SessionRequest(objectId, principal, "", "", hello),
        gateway.getCore().getShard(objectId).getContext().shardIndex());
  }

  /** Opens a socket on the shard at {@code shardIndex}, which need not be its object's. */
  TestSocket(ObjectFleet fleet, SimulatedNode gateway, SessionRequest request, int shardIndex) {
    ClientFrame.Hello hello = request.hello();
    this.fleet = fleet;
    this.loop = gateway.getLoop().getShardLoops().get(shardIndex);
    this.nextNumber = hello == null ? 1 : hello.confirmedThrough() + 1;
    loop.runTask(
        () ->
            session =
                gateway
                    .getCore()
                    .getShards()
                    .get(shardIndex)
                    .getRouter()
                    .openSession(request, this));
  }

  void write(ClientFrame frame) {
    loop.runTask(() -> session.handleFrame(frame));
  }

  void writePlain(String text) {
    loop.runTask(
        () -> session.handlePlainMessage(new PlainMessage(ObjectFleet.toBytes(text), true)));
  }

  /** Sends {@code command} as the next Send without waiting, and returns its number. */
  long startSend(String command) {
    write(new ClientFrame.Send(nextNumber, 0, ObjectFleet.toBytes(command)));
    return nextNumber++;
  }

  /** Sends {@code command}, and returns its Confirm or Reject. */
  ServerFrame send(String command) {
    return waitForAnswer(startSend(command));
  }

  ServerFrame waitForAnswer(long number) {
    return waitFor(
        ServerFrame.class,
        frame ->
            (frame instanceof ServerFrame.Confirm confirm && confirm.number() == number)
                || (frame instanceof ServerFrame.Reject reject && reject.number() == number));
  }

  <T extends ServerFrame> T waitFor(Class<T> type) {
    return waitFor(type, _ -> true);
  }

  <T extends ServerFrame> T waitFor(Class<T> type, Predicate<T> filter) {
    fleet.waitUntil(
        "a " + type.getSimpleName() + " arrives", () -> getFrames(type).stream().anyMatch(filter));
    return getFrames(type).stream().filter(filter).findFirst().orElseThrow();
  }

  <T extends ServerFrame> List<T> getFrames(Class<T> type) {
    return frames.stream().filter(type::isInstance).map(type::cast).toList();
  }

  List<String> getMessages() {
    return getFrames(ServerFrame.Message.class).stream()
        .map(frame -> ObjectFleet.toText(frame.payload()))
        .toList();
  }

  /** Stops or resumes taking bytes off the socket, as a slow client does. */
  void setClientReading(boolean reading) {
    isReading = reading;
    if (reading) {
      unreadBytes = 0;
      loop.post(0, () -> session.handleWritable());
    }
  }

  void disconnect() {
    loop.runTask(() -> session.handleClosed());
  }

  @Override
  public OutputSocket getOutput() {
    return this;
  }

  @Override
  public void queueFrame(EncodedFrame frame) {
    queuedFrames.add(frame);
  }

  @Override
  public int getQueuedBytes() {
    return queuedFrames.stream().mapToInt(frame -> 1 + frame.getLength()).sum();
  }

  @Override
  public boolean isWritable() {
    return unreadBytes < BUFFER_BYTES;
  }

  @Override
  public int writeChunk() {
    int byteCount = getQueuedBytes();
    queuedFrames.forEach(this::recordFrame);
    queuedFrames.clear();
    unreadBytes += isReading ? 0 : byteCount;
    packetCount++;
    return byteCount;
  }

  @Override
  public void setReading(boolean reading) {
    isServerReading = reading;
  }

  @Override
  public void close(int statusCode, String reason) {
    writeChunk();
    closeCode = statusCode;
  }

  private void recordFrame(EncodedFrame frame) {
    if (frame.isPlain()) {
      plainMessages.add(ObjectFleet.toText(frame.toByteArray()));
      return;
    }
    frames.addAll(ServerFrameCodec.decodeAll(frame.toByteArray()));
    if (frame.getType() == ServerFrameCodec.WELCOME) {
      connectionId = frame.getNumber();
    }
    if (frame.getType() == ServerFrameCodec.STATE || frame.getType() == ServerFrameCodec.CHANGE) {
      buffers.add(frame.getBuffer());
    }
  }
}
