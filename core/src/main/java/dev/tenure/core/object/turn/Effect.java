package dev.tenure.core.object.turn;

import dev.tenure.core.session.Session;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;

/**
 * What a turn leaves for the shard to do. The effects of an object run in the order of emission.
 *
 * <p>Thread: the shard.
 */
@FunctionalInterface
public interface Effect {
  /** Runs when the turn completes, before the output gate. Nothing may leave the node here. */
  default void prepare(ActorHandle actor) {}

  /** Runs when the output gate opens (R2). */
  void release(ActorHandle actor);

  /**
   * Logs a record, and shows it to subscribers and to the outbox once it is committed. Subscribers
   * see no operation of a record that {@code isPartOfCopy}.
   */
  record Written(WriteRecord record, boolean hasOutboxEntries, boolean isPartOfCopy)
      implements Effect {
    @Override
    public void prepare(ActorHandle actor) {
      actor.appendRecord(record);
    }

    @Override
    public void release(ActorHandle actor) {
      actor
          .getSessions()
          .getSubscriptions()
          .publishChange(isPartOfCopy ? record.withOperations(List.of()) : record);
      if (hasOutboxEntries) {
        actor.startOutboxEntries(record);
      }
    }
  }

  /** Fails the streamed responses of an instance that has been discarded, after its last output. */
  record InstanceLoss() implements Effect {
    @Override
    public void release(ActorHandle actor) {
      actor.getOpenResponses().failAll("the object's instance was discarded");
    }
  }

  /** Sends one frame to one session. */
  record Frame(Session session, ServerFrame frame, int payloadBytes) implements Effect {
    @Override
    public void release(ActorHandle actor) {
      session.sendFrame(frame, payloadBytes);
    }
  }

  /** Keeps a fence at {@code sequence} from applying to the connections that are attached now. */
  record SaveRequest(long sequence) implements Effect {
    /** Lets the fences of many transactions share one save of a crowd. */
    private static final Duration CROWD_DELAY = Duration.ofMillis(200);

    private static final int MAX_UNDELAYED_COUNT = 128;

    @Override
    public void prepare(ActorHandle actor) {
      if (actor.getConnections().requestSave(sequence)) {
        boolean isCrowd = actor.getSessions().getCount() > MAX_UNDELAYED_COUNT;
        actor
            .getScheduler()
            .schedule(isCrowd ? CROWD_DELAY.toNanos() : 0, actor::saveConnectionsIfRequested);
      }
    }

    @Override
    public void release(ActorHandle actor) {}
  }

  /** Runs {@code close}. The connection stays closed in a runtime that is rebuilt before then. */
  record Closing(Session session, Runnable close) implements Effect {
    @Override
    public void prepare(ActorHandle actor) {
      actor.getConnections().markClosed(session);
    }

    @Override
    public void release(ActorHandle actor) {
      close.run();
    }
  }
}
