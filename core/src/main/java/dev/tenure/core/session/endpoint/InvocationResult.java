package dev.tenure.core.session.endpoint;

import dev.tenure.api.Position;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What became of one attempt to run an {@link Invocation}. */
public sealed interface InvocationResult {
  /** Returns the body of a streamed response. */
  default @Nullable BodyStream findStream() {
    return null;
  }

  /** Cancels the producer of a streamed response that nobody will read. */
  default void discard() {
    BodyStream stream = findStream();
    if (stream != null) {
      stream.abort("the request has ended before its response");
    }
  }

  /** An outcome that is passed on to the caller. */
  sealed interface Final extends InvocationResult {}

  /**
   * The object answered. A call's answer has status 200 and no headers.
   *
   * @param bodyStream takes the place of {@code body}
   */
  record Answered(
      int status,
      List<Map.Entry<String, String>> headers,
      byte[] body,
      Position position,
      @Nullable BodyStream bodyStream)
      implements Final {
    public Answered(
        int status, List<Map.Entry<String, String>> headers, byte[] body, Position position) {
      this(status, headers, body, position, null);
    }

    public Answered withStream(BodyStream stream) {
      return new Answered(status, headers, body, position, stream);
    }

    @Override
    public @Nullable BodyStream findStream() {
      return bodyStream;
    }
  }

  /** A host error. {@code position} is what the object could see, or null if it did not run. */
  record Failed(HostError error, @Nullable Position position) implements Final {}

  /**
   * The request's last position is not in the history (R15), so this attempt did not run.
   *
   * @param mayHaveApplied whether an earlier attempt was interrupted, which only the gateway knows
   */
  record Diverged(Position survivingPosition, boolean mayHaveApplied) implements Final {
    public Diverged(Position survivingPosition) {
      this(survivingPosition, false);
    }
  }

  /** The object stopped before the invocation started. Routing takes it to the next owner. */
  record NotRun() implements InvocationResult {}

  /** The object stopped while the invocation's write, if any, was not known to be committed. */
  record Interrupted() implements InvocationResult {}
}
