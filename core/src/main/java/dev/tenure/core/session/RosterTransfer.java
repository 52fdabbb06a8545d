package dev.tenure.core.session;

import dev.tenure.core.session.endpoint.SessionEvent;
import java.util.ArrayDeque;
import java.util.List;

/** Sends the pages that a {@link Roster} had when a session was accepted. Thread: the shard. */
final class RosterTransfer implements Transfer {
  private final ArrayDeque<SessionEvent.Frame> pages;

  RosterTransfer(List<SessionEvent.Frame> pages) {
    this.pages = new ArrayDeque<>(pages);
  }

  @Override
  public SessionEvent.Frame takePiece(Runnable onReady) {
    return pages.remove();
  }

  @Override
  public boolean isDone() {
    return pages.isEmpty();
  }

  @Override
  public void close() {
    pages.clear();
  }
}
