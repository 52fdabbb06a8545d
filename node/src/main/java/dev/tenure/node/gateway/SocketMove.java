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
    handler.suspendTimers();
    // As a task, this follows any input that the old worker has yet to send to the core loop.
    var _ = channel.deregister().addListener(_ -> channel.eventLoop().execute(this::attachChannel));
  }

  private void attachChannel() {
    if (!connection.channel.isActive()) {
      resume();
      return;
    }
    IoWorker source = connection.getWorker();
    source.flushes.forget(bridge.getWriter());
    source.removeConnection(connection);
    target
        .getEventLoop()
        .execute(
            () -> {
              connection.setWorker(target);
              var _ =
                  target
                      .getEventLoop()
                      .register(connection.channel)
                      .addListener(_ -> completeMove());
            });
  }

  private void completeMove() {
    handler.resumeTimers();
    resume();
  }

  private void resume() {
    bridge.releaseOutput();
    connection.setPaused(ClientConnection.PauseReason.MOVING, false);
  }
}
