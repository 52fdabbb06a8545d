package dev.tenure.core.session;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A plain message whose content stays outside this process. Thread: the shard. */
public record LargeMessage(boolean isText, long byteCount, Source source) {
  /** Supplies the content, in order. */
  public interface Source {
    /** Passes the next {@code byteCount} bytes to {@code callback}, or null if they are lost. */
    void readFragment(int byteCount, Consumer<byte @Nullable []> callback);
  }
}
