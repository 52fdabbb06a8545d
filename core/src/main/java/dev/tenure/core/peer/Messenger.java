package dev.tenure.core.peer;

import dev.tenure.core.model.Address;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.FrameTransport;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One-way messages and calls between the services of two loops, of this node or another. A {@link
 * Peer} as the target means the loop of its log. Delivery is as in {@link FrameTransport}: ordered
 * on each lane, and lossy. A handler may keep its reader, because a frame's array is never reused.
 *
 * <p>Invariant: a handler or callback decodes its input before it acts on it. A frame for which it
 * throws {@link MalformedDataException} then equals a lost one.
 *
 * <p>Thread: the loop.
 */
public final class Messenger implements FrameTransport.Receiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(Messenger.class);
  private static final Service[] SERVICES = Service.values();
  private static final Kind[] KINDS = Kind.values();

  private enum Kind {
    MESSAGE,
    REQUEST,
    REPLY
  }

  public interface MessageHandler {
    void handleMessage(Peer sender, ByteReader message);
  }

  public interface CallHandler {
    /** Calls {@code reply} at most once, at any later time. */
    void handleCall(Peer sender, ByteReader request, Consumer<ByteWriter> reply);
  }

  private record PendingCall(
      Peer peer, Lane lane, Cancellable timeout, Consumer<Optional<ByteReader>> callback) {}

  private final Address localAddress;
  private final FrameTransport transport;
  private final LocalMessengers localMessengers;
  private final Scheduler scheduler;
  private final Map<Service, BiConsumer<Address, ByteReader>> messageHandlers =
      new EnumMap<>(Service.class);
  private final Map<Service, CallHandler> callHandlers = new EnumMap<>(Service.class);
  private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
  private final List<BiConsumer<Peer, Lane>> connectionLossListeners = new ArrayList<>();
  private long nextCallId = 1;
  private long malformedFrameCount;

  Messenger(
      Address localAddress,
      FrameTransport transport,
      Scheduler scheduler,
      LocalMessengers localMessengers) {
    this.localAddress = localAddress;
    this.transport = transport;
    this.localMessengers = localMessengers;
    this.scheduler = scheduler;
  }

  public void register(Service service, MessageHandler handler) {
    registerAddressed(service, (sender, message) -> handler.handleMessage(sender.peer(), message));
  }

  /** Registers a handler that is told which loop has sent the message. */
  public void registerAddressed(Service service, BiConsumer<Address, ByteReader> handler) {
    messageHandlers.put(service, handler);
  }

  public void registerCall(Service service, CallHandler handler) {
    callHandlers.put(service, handler);
  }

  public void addConnectionLossListener(BiConsumer<Peer, Lane> listener) {
    connectionLossListeners.add(listener);
  }

  /**
   * Returns whether this node and {@code peer} both speak {@code version}, which never changes. A
   * frame has to show its own layout, as a new service or a last field does.
   */
  public boolean sharesProtocol(Peer peer, int version) {
    return localAddress.peer().speaksProtocol(version) && peer.speaksProtocol(version);
  }

  /** Sends a copy of {@code message}, so the caller may reuse the writer. */
  public void send(Address target, Lane lane, Service service, ByteWriter message) {
    sendFrame(target, lane, encodeMessage(service, message));
  }

  public void send(Peer peer, Lane lane, Service service, ByteWriter message) {
    send(Address.ofLog(peer), lane, service, message);
  }

  /** Sends one copy of {@code message} to all {@code peers}. */
  public void multicast(Iterable<Peer> peers, Lane lane, Service service, ByteWriter message) {
    byte[] frame = encodeMessage(service, message);
    for (Peer peer : peers) {
      sendFrame(Address.ofLog(peer), lane, frame);
    }
  }

  /**
   * Sends a request once. The result is empty after {@code timeoutNanos}, a lost connection or a
   * malformed reply; the request may have been handled even then.
   */
  public void call(
      Address target,
      Lane lane,
      Service service,
      ByteWriter request,
      long timeoutNanos,
      Consumer<Optional<ByteReader>> callback) {
    long callId = nextCallId++;
    Cancellable timeout =
        scheduler.schedule(timeoutNanos, () -> completeCall(callId, Optional.empty()));
    pendingCalls.put(callId, new PendingCall(target.peer(), lane, timeout, callback));
    sendFrame(target, lane, encodeFrame(service, Kind.REQUEST, callId, request));
  }

  public void call(
      Peer peer,
      Lane lane,
      Service service,
      ByteWriter request,
      long timeoutNanos,
      Consumer<Optional<ByteReader>> callback) {
    call(Address.ofLog(peer), lane, service, request, timeoutNanos, callback);
  }

  /** Dispatches a frame. A message for a service that has not started yet is dropped. */
  @Override
  public void handleFrame(Peer sender, Lane lane, byte[] frame) {
    try {
      dispatchFrame(sender, lane, new ByteReader(frame));
    } catch (MalformedDataException e) {
      // At powers of two only, because a faulty peer may repeat the frame without end.
      if (Long.bitCount(++malformedFrameCount) == 1) {
        LOGGER.warn(
            "dropped a malformed peer frame: sender={}, length={}, malformedFrameCount={}, cause={}",
            sender,
            frame.length,
            malformedFrameCount,
            e.getMessage());
      }
    }
  }

  private void dispatchFrame(Peer sender, Lane lane, ByteReader reader) {
    Service service = reader.readEnum(SERVICES);
    Kind kind = reader.readEnum(KINDS);
    Address source = Address.read(sender, reader);
    long callId = reader.readVarint();
    switch (kind) {
      case MESSAGE -> {
        BiConsumer<Address, ByteReader> handler = messageHandlers.get(service);
        if (handler != null) {
          handler.accept(source, reader);
        }
      }
      case REQUEST -> {
        CallHandler handler = callHandlers.get(service);
        if (handler != null) {
          handler.handleCall(
              sender,
              reader,
              reply -> sendFrame(source, lane, encodeFrame(service, Kind.REPLY, callId, reply)));
        }
      }
      case REPLY -> completeCall(callId, Optional.of(reader));
    }
  }

  @Override
  public void handleConnectionLost(Peer peer, Lane lane) {
    List<Long> failedCallIds =
        pendingCalls.entrySet().stream()
            .filter(call -> call.getValue().lane() == lane && call.getValue().peer().equals(peer))
            .map(Map.Entry::getKey)
            .toList();
    failedCallIds.forEach(callId -> completeCall(callId, Optional.empty()));
    connectionLossListeners.forEach(listener -> listener.accept(peer, lane));
  }

  private void completeCall(long callId, Optional<ByteReader> result) {
    PendingCall call = pendingCalls.remove(callId);
    if (call != null) {
      call.timeout().cancel();
      try {
        call.callback().accept(result);
      } catch (MalformedDataException e) {
        if (result.isPresent()) {
          call.callback().accept(Optional.empty());
        }
        throw e;
      }
    }
  }

  /** Returns a frame for any number of calls of {@link #sendFrame}. */
  public byte[] encodeMessage(Service service, ByteWriter message) {
    return encodeFrame(service, Kind.MESSAGE, 0, message);
  }

  public void sendFrame(Address target, Lane lane, byte[] frame) {
    if (isLocal(target)) {
      localMessengers.deliverFrame(target.loopIndex(), lane, frame);
    } else {
      transport.send(target, lane, frame);
    }
  }

  private boolean isLocal(Address target) {
    return target.peer().processId().equals(localAddress.peer().processId());
  }

  private byte[] encodeFrame(Service service, Kind kind, long callId, ByteWriter body) {
    var frame = new ByteWriter(3 + ByteWriter.getVarintSize(callId) + body.size());
    frame
        .writeEnum(service)
        .writeEnum(kind)
        .writeByte(localAddress.loopIndex())
        .writeVarint(callId);
    return frame.writeRaw(body.getBuffer(), 0, body.size()).getBuffer();
  }
}
