package dev.tenure.core.object.turn;

import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.endpoint.BodyStream;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The streamed responses of one object whose heads have left. They keep it in memory, and fail when
 * it stops.
 *
 * <p>Thread: the shard.
 */
public final class OpenResponses {
  private final Scheduler scheduler;
  private final Set<BodyStream> streams = new LinkedHashSet<>();

  public OpenResponses(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void addStream(BodyStream stream) {
    streams.add(stream);
    stream.whenFinished(() -> scheduler.execute(() -> streams.remove(stream)));
  }

  public boolean isEmpty() {
    return streams.isEmpty();
  }

  /** Ends the incomplete ones, after the bytes that have passed the output gate. */
  public void failAll(String reason) {
    List.copyOf(streams).forEach(stream -> stream.fail(reason));
    streams.clear();
  }
}
