package dev.tenure.core.session.routing;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.Peer;
import dev.tenure.core.session.admission.AdmissionWindow;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.ObjectEndpoint;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.session.endpoint.SessionEvent;
import dev.tenure.core.session.endpoint.SessionInput;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.core.session.output.FeedTable;
import dev.tenure.core.session.output.SocketOutput;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.ServerFrame;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A client's socket at its gateway, which is attached to at most one owner at a time.
 *
 * <p>Invariant: input is forwarded only while attached, and an attachment that has ended delivers
 * nothing. The owner is never called from inside one of its own deliveries.
 *
 * <p>Thread: the shard.
 */
abstract sealed class GatewaySession extends RoutedWork
    implements ClientSession, SocketOutput.Listener permits FramedSession, PlainSession {
  private static final long MAX_CONNECTION_ID = 1L << 53;
  private static final int SMALL_STATE_BYTES = 1 << 10;
  private static final int MAX_HELD_BYTES = 8 << 20;

  /** Covers a user who draws at 30 Hz, at more than twice the default target. */
  private static final int WINDOW_INCREMENT = 8;

  /** Times requests to the owner and back, so that every queue in the cluster counts. */
  final AdmissionWindow window;

  private final ClientSocket socket;
  private final SocketOutput output;
  private final long connectionId;
  private final String path;
  private final String query;
  private Principal principal;
  private Peer owner;
  private byte @Nullable [] savedState;
  private @Nullable Attachment attachment;
  private @Nullable SessionInput upstream;
  private @Nullable OutboundLink lastLink;

  /** The id under which {@link #lastLink} has sent the attachment. */
  private long lastLinkId;

  private boolean isPrincipalUnsent;
  private boolean hasBeenAttached;
  private boolean isClosed;
  private boolean isReading = true;
  private long heldBytes;

  /** The size of the window when the last request arrived. */
  private int arrivalWindowSize = AdmissionWindow.MAX_SIZE;

  /** Receives the events of one attachment, until it ends. */
  private final class Attachment implements SessionOutput {
    private final FeedTable feeds;

    Attachment(FeedTable feeds) {
      this.feeds = feeds;
    }

    @Override
    public void sendEvent(SessionEvent event) {
      if (!equals(attachment)) {
        return;
      }
      if (event instanceof SessionEvent.End) {
        attachment = null;
        upstream = null;
      }
      switch (event) {
        case SessionEvent.FeedJoined(long feedId) -> output.joinFeed(feeds, feedId);
        case SessionEvent.PlainAcknowledged _ -> {
          acknowledgePlainMessage();
          output.handleMessageAcknowledged();
        }
        case SessionEvent.StateSaved(byte[] state) -> saveState(state);
        case SessionEvent.Detached _ -> handleDetached(false);
        case SessionEvent.Failed(HostError error)
            when !error.hasCode(ErrorCode.CONNECTION_REPLACED) ->
            fail(error);
        default -> output.addEvent(event);
      }
    }
  }

  GatewaySession(
      RoutingContext context, LinkTable links, SessionRequest request, ClientSocket socket) {
    super(context, links, request.objectId(), request.objectKey());
    this.socket = socket;
    window = context.admission.createWindow(objectId, WINDOW_INCREMENT);
    connectionId = context.random.nextLong(1, MAX_CONNECTION_ID);
    principal = request.principal();
    owner = context.cluster.getLocalPeer();
    path = request.path();
    query = request.query();
    output =
        new SocketOutput(
            context.output,
            socket.getOutput(),
            this,
            objectId,
            connectionId,
            request.hello() == null);
  }

  /** Returns the Hello for the next attachment, or null for a plain socket. */
  abstract ClientFrame.@Nullable Hello createHello();

  /** Forwards the input that no owner has answered, after an attachment. */
  abstract void forwardHeldInput(SessionInput target);

  /** The owner has ended the attachment or is gone, and the socket is still open. */
  abstract void handleOwnerChanged(boolean isFailover);

  /** The socket has closed, or is closing. */
  abstract void handleEnded();

  /** Whether so many messages are unanswered that the socket should stop reading. */
  abstract boolean isInputWindowFull();

  /** The gateways of a lost or moving owner must not all compete for its object. */
  @Override
  final boolean prefersLocalOwner() {
    return !hasBeenAttached;
  }

  @Override
  final boolean waitsOutOutage() {
    return hasBeenAttached;
  }

  @Override
  final boolean isFinished() {
    return isClosed;
  }

  @Override
  final void runLocally(ObjectEndpoint endpoint) {
    owner = context.cluster.getLocalPeer();
    attach(
        context.localFeeds,
        attached -> endpoint.attachSession(createAttachment(), attached, context.localFeeds));
  }

  @Override
  final void forward(OutboundLink link) {
    owner = link.getOwner().peer();
    lastLink = link;
    lastLinkId = link.sendAttachment(this);
  }

  /** Tells a lookup in progress, here or where the attachment was sent, that input now waits. */
  final void expediteLookup() {
    if (upstream == null) {
      getHomeDirectory().expedite(objectId);
      if (lastLink != null) {
        lastLink.sendExpedite(objectId);
      }
    }
  }

  /** Whether the session waits for a lookup that no fault of this node or its link delays. */
  final boolean hasHealthyLookup() {
    return context.isBucketWorking()
        && !context.bucket.isRouteSlow()
        && (hasLocalLookup() || (lastLink != null && lastLink.isLookingUp(lastLinkId)));
  }

  final SessionAttachment createAttachment() {
    isPrincipalUnsent = false;
    return new SessionAttachment(connectionId, principal, path, query, createHello(), savedState);
  }

  /**
   * Starts an attachment, which may end inside {@code connect}. Its object publishes to {@code
   * feeds}.
   */
  final void attach(FeedTable feeds, Function<SessionOutput, SessionInput> connect) {
    var started = new Attachment(feeds);
    attachment = started;
    lastLink = null;
    hasBeenAttached = true;
    SessionInput input = connect.apply(started);
    if (started.equals(attachment)) {
      upstream = input;
      if (isPrincipalUnsent) {
        input.handlePrincipalRefreshed(principal);
      }
      forwardHeldInput(input);
    }
  }

  /** Returns the process to which the last attachment was sent. */
  final Peer getOwner() {
    return owner;
  }

  final Principal getPrincipal() {
    return principal;
  }

  final byte @Nullable [] getSavedState() {
    return savedState;
  }

  final @Nullable SessionInput getUpstream() {
    return upstream;
  }

  final long getAnswerRoomBytes() {
    return output.getAnswerRoomBytes();
  }

  @Override
  public void deliverFrame(EncodedFrame frame) {
    socket.getOutput().queueFrame(frame);
  }

  @Override
  public void handleChangesDelivered(Position position) {}

  @Override
  public final void handlePiecesTaken(int byteCount) {
    SessionInput attached = upstream;
    if (attached != null) {
      context.scheduler.defer(() -> attached.handlePiecesTaken(byteCount));
    }
  }

  @Override
  public final void handleEndReached(SessionEvent.End end) {
    switch (end) {
      case SessionEvent.Closed(int statusCode, String reason) -> {
        reportFailure(CloseCodes.createCloseError(statusCode, reason));
        close(statusCode, reason);
      }
      case SessionEvent.Failed(HostError error) -> fail(error);
      case SessionEvent.Detached _ -> throw new IllegalStateException("Detached is never queued");
    }
  }

  @Override
  public final void handleOverflow(long backlogBytes) {
    fail(context.reportSlowReader(backlogBytes));
  }

  @Override
  public final void handleWritable() {
    // Their answers have waited for the client's network, which says nothing about the cluster.
    window.discardSamples();
    output.resume();
  }

  /** Sends a frame that the gateway itself produced. */
  final void sendGatewayFrame(ServerFrame frame) {
    if (!isClosed) {
      output.sendAhead(EncodedFrame.encode(frame));
    }
  }

  void acknowledgePlainMessage() {}

  private void saveState(byte[] state) {
    boolean isGrowing =
        state.length > Math.max(SMALL_STATE_BYTES, savedState == null ? 0 : savedState.length);
    MemoryBudget budget = context.memory.getBudget();
    if (isGrowing && budget.isConnectionPoolFull()) {
      fail(budget.createRefusal("the connection's state", MemoryPurpose.CONNECTION, state.length));
      return;
    }
    countSavedState(-1);
    savedState = state;
    countSavedState(1);
  }

  /** The output and the mirrors hold the state's prefixes once more. */
  private void countSavedState(int sign) {
    context.memory.addBytes(
        MemoryPurpose.CONNECTION, savedState == null ? 0 : 2L * sign * savedState.length);
  }

  final void handleDetached(boolean isFailover) {
    attachment = null;
    upstream = null;
    window.discardSamples();
    output.drain();
    if (!isClosed) {
      handleOwnerChanged(isFailover);
    }
  }

  /** Precedes the queueing of a request, which follows {@code heldCount} unanswered ones. */
  final void countRequest(long number, long outstandingCount, int heldCount) {
    arrivalWindowSize = window.getSize();
    if (upstream != null) {
      window.addRequest(number, outstandingCount, heldCount > 0);
    }
  }

  /**
   * Whether the client has sent beyond its window, and is not read until it is within it again. A
   * window that has shrunk since the last request does not count.
   */
  final boolean exceedsWindow(int heldCount) {
    return heldCount > Math.max(WINDOW_INCREMENT, Math.max(arrivalWindowSize, window.getSize()));
  }

  /** Returns a queue of unanswered input, which applies read backpressure. */
  final <T> ChargedQueue<T> createInputQueue(Function<T, byte[]> getPayload) {
    return context.inputBudget.createQueue(getPayload, this::updateBackpressure);
  }

  private void updateBackpressure(long addedBytes) {
    heldBytes += addedBytes;
    boolean shouldRead = heldBytes < MAX_HELD_BYTES && !isInputWindowFull();
    if (shouldRead != isReading && !isClosed) {
      isReading = shouldRead;
      socket.setReading(shouldRead);
    }
  }

  @Override
  public final void refreshPrincipal(Principal refreshed) {
    principal = refreshed;
    isPrincipalUnsent = upstream == null;
    if (upstream != null) {
      upstream.handlePrincipalRefreshed(refreshed);
    }
  }

  @Override
  public final void fail(HostError error) {
    if (!isClosed) {
      output.drain();
      reportFailure(error);
      close(CloseCodes.getStatusCode(error), CloseCodes.getReason(error));
    }
  }

  /** Tells the client about {@code error}, ahead of the WebSocket's own close. */
  void reportFailure(HostError error) {}

  final void close(int statusCode, String reason) {
    if (!isClosed) {
      socket.close(statusCode, reason);
      end();
    }
  }

  @Override
  public void handleClosed() {
    end();
  }

  final void end() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    attachment = null;
    output.close();
    context.sessions.remove(this);
    handleEnded();
    countSavedState(-1);
    cancelLocalLookup();
    if (lastLink != null) {
      lastLink.cancelAttachment(lastLinkId);
    }
    SessionInput attached = upstream;
    upstream = null;
    if (attached != null) {
      context.scheduler.defer(() -> attached.handleClosed(false));
    }
  }
}
