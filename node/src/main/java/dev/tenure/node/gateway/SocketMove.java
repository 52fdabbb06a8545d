package dev.tenure.node.gateway;

import io.netty.channel.Channel;

/**
 * Moves an established WebSocket to another worker's thread.
 *
 * <p>Invariant: input and output keep their order. Reading stops, and the core loop holds the
 * session's output, from when the old thread has been sent its last call until the new one owns the
 * channel.
 *
 * <p>Thread: the old worker's, then the new one's.
 */
record SocketMove(
    ClientConnection connection, WebSocketHandler handler, SessionBridge bridge, IoWorker target) {

  void start() {
    connection.setPaused(ClientConnection.PauseReason.MOVING, true);
    bridge.holdOutput(this::detachChannel);
  }

  private void detachChannel() {
    bridge.getWriter().flush();
    if (!handler.isMovable()) {
      resume();
      return;
    }
    Channel channel = connection.channel;
    // As a task, this follows any input that the old worker has yet to send to the core loop.
    var _ = channel.deregister().addListener(_ -> channel.eventLoop().execute(this::leaveWorker));
  }

  /** Decoders read on while a message is incomplete, so the socket may have become unmovable. */
  private void leaveWorker() {
    IoWorker source = connection.getWorker();
    if (!handler.isMovable()) {
      attachChannel(source);
      return;
    }
    handler.suspendTimers();
    bridge.getWriter().detachFromThread();
    source.removeConnection(connection);
    target
        .getEventLoop()
        .execute(
            () -> {
              connection.setWorker(target);
              attachChannel(target);
            });
  }

  private void attachChannel(IoWorker worker) {
    var _ =
        worker
            .getEventLoop()
            .register(connection.channel)
            .addListener(
                registration -> {
                  if (registration.isSuccess()) {
                    handler.resumeTimers();
                  } else {
                    // Netty reports no channelInactive for a channel that closes unregistered.
                    handler.handleClosed();
                  }
                  resume();
                });
  }

  private void resume() {
    bridge.releaseOutput();
    connection.setPaused(ClientConnection.PauseReason.MOVING, false);
  }
}
