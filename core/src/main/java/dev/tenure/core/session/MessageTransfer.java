package dev.tenure.core.session;

import dev.tenure.api.Position;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.core.session.endpoint.SessionEvent;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link LargeMessage} as WebSocket fragments, so that no node holds more than a few of
 * them. Thread: the shard.
 */
final class MessageTransfer implements Transfer {
  private final LargeMessage message;
  private final int fragmentBytes;
  private final Runnable onLost;
  private long sentBytes;
  private boolean isReading;
  private byte @Nullable [] fragment;

  /** {@code message} is longer than {@code fragmentBytes}. */
  MessageTransfer(LargeMessage message, int fragmentBytes, Runnable onLost) {
    this.message = message;
    this.fragmentBytes = fragmentBytes;
    this.onLost = onLost;
  }

  @Override
  public SessionEvent.@Nullable Frame takePiece(Runnable onReady) {
    byte[] content = fragment;
    if (content == null) {
      readFragment(onReady);
      return null;
    }
    fragment = null;
    boolean isFirst = sentBytes == 0;
    sentBytes += content.length;
    int type;
    if (isFirst) {
      type = message.isText() ? EncodedFrame.FIRST_TEXT_FRAGMENT : EncodedFrame.FIRST_FRAGMENT;
    } else {
      type = isDone() ? EncodedFrame.LAST_FRAGMENT : EncodedFrame.MIDDLE_FRAGMENT;
    }
    return new SessionEvent.Frame(
        EncodedFrame.wrapRun(content, content.length, type, Position.START), false);
  }

  private void readFragment(Runnable onReady) {
    if (isReading) {
      return;
    }
    isReading = true;
    int byteCount = (int) Math.min(fragmentBytes, message.byteCount() - sentBytes);
    message
        .source()
        .readFragment(
            byteCount,
            content -> {
              if (content == null) {
                onLost.run();
              } else {
                isReading = false;
                fragment = content;
                onReady.run();
              }
            });
  }

  @Override
  public boolean isDone() {
    return sentBytes == message.byteCount();
  }

  @Override
  public void close() {}
}
