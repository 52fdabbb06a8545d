package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.output.OutputSocket;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.util.ArrayList;
import java.util.List;

/** A socket at one gateway, which records what it is sent. */
final class FakeClient implements ClientSocket, OutputSocket {
  final List<ServerFrame> frames = new ArrayList<>();
  final ClientSession session;
  boolean isReading = true;
  boolean isWritable = true;
  int closeStatusCode;
  private final List<EncodedFrame> queuedFrames = new ArrayList<>();

  private FakeClient(FakeNode gateway, ObjectId objectId, ClientFrame.Hello hello) {
    session =
        gateway.router.openSession(
            new SessionRequest(objectId, Principal.named("ada"), "", "", hello), this);
  }

  static FakeClient openFramed(FakeNode gateway) {
    return openFramed(gateway, "c");
  }

  static FakeClient openFramed(FakeNode gateway, String clientId) {
    return openFramed(gateway, clientId, FakeFleet.OBJECT_ID.name());
  }

  static FakeClient openFramed(FakeNode gateway, String clientId, String objectName) {
    return new FakeClient(
        gateway,
        new ObjectId(FakeFleet.OBJECT_ID.type(), objectName),
        new ClientFrame.Hello(clientId, "", Position.START, 0, 0, List.of()));
  }

  static FakeClient openPlain(FakeNode gateway) {
    return new FakeClient(gateway, FakeFleet.OBJECT_ID, null);
  }

  void sendWrites(long firstNumber, long lastNumber) {
    for (long number = firstNumber; number <= lastNumber; number++) {
      session.handleFrame(new ClientFrame.Send(number, 0, new byte[100]));
    }
  }

  <T extends ServerFrame> List<T> getFrames(Class<T> type) {
    return frames.stream().filter(type::isInstance).map(type::cast).toList();
  }

  List<Long> getConfirmedNumbers() {
    return getFrames(ServerFrame.Confirm.class).stream().map(ServerFrame.Confirm::number).toList();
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
    return queuedFrames.stream().mapToInt(EncodedFrame::getLength).sum();
  }

  @Override
  public boolean isWritable() {
    return isWritable;
  }

  @Override
  public int writeChunk() {
    int byteCount = getQueuedBytes();
    queuedFrames.forEach(frame -> frames.addAll(ServerFrameCodec.decodeAll(frame.toByteArray())));
    queuedFrames.clear();
    return byteCount;
  }

  @Override
  public void setReading(boolean isReading) {
    this.isReading = isReading;
  }

  @Override
  public void close(int statusCode, String reason) {
    writeChunk();
    closeStatusCode = statusCode;
  }
}
