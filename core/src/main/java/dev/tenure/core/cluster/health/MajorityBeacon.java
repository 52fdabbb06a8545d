package dev.tenure.core.cluster.health;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.model.RandomIds;
import dev.tenure.core.port.Bucket;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * Tells a minority that a majority serves without it. Lost peers could as well be dead, or have
 * lost each other too. A node of a majority that lacks a member keeps changing one key, and a node
 * of a minority watches it. A change also shows that the majority can write a revocation.
 *
 * <p>Thread: the log's loop.
 */
final class MajorityBeacon {
  private static final String KEY = "probe/majority";
  private static final String ABSENT_ETAG = "";
  private static final int WRITE_INTERVAL_TICKS = 10;
  private static final int WATCH_INTERVAL_TICKS = 3;

  /** A killed member is revoked by then, and the other links have had time to fail too. */
  private static final int FIRST_WRITE_TICKS = 5;

  enum Role {
    NONE,
    WRITER,
    WATCHER
  }

  private final ClusterContext context;
  private final Runnable onChanged;
  private Role role = Role.NONE;
  private long roleNumber;
  private Optional<String> lastEtag = Optional.empty();
  private int remainingTicks;
  private boolean isReading;
  private long readingTickCount;

  /** {@code onChanged} runs when the key has changed between two reads of a watcher. */
  MajorityBeacon(ClusterContext context, Runnable onChanged) {
    this.context = context;
    this.onChanged = onChanged;
  }

  void tick(Role newRole) {
    if (newRole != role) {
      role = newRole;
      roleNumber++;
      lastEtag = Optional.empty();
      remainingTicks = role == Role.WRITER ? FIRST_WRITE_TICKS : 0;
    }
    if (isReading) {
      readingTickCount++;
    } else if (role != Role.NONE && --remainingTicks <= 0) {
      remainingTicks = role == Role.WRITER ? WRITE_INTERVAL_TICKS : WATCH_INTERVAL_TICKS;
      isReading = true;
      long readRoleNumber = roleNumber;
      context.leaseBucket().get(KEY, found -> handleRead(readRoleNumber, found));
    }
  }

  /** Returns for how long the bucket has not answered a read of the key. */
  long getReadingTicks() {
    return readingTickCount;
  }

  private void handleRead(long readRoleNumber, Optional<Bucket.Found> found) {
    isReading = false;
    readingTickCount = 0;
    if (readRoleNumber != roleNumber) {
      return;
    }
    String etag = found.map(Bucket.Found::etag).orElse(ABSENT_ETAG);
    boolean hasChanged = lastEtag.isPresent() && !lastEtag.get().equals(etag);
    lastEtag = Optional.of(etag);
    if (role == Role.WATCHER && hasChanged) {
      onChanged.run();
    } else if (role == Role.WRITER && !hasChanged) {
      // Any write will do, so many writers together change the key about once per interval.
      byte[] body =
          RandomIds.createId(context.random()).toString().getBytes(StandardCharsets.UTF_8);
      new ConditionalWriter(context.leaseBucket())
          .writeOnce(KEY, found.isPresent() ? etag : null, body, _ -> {});
    }
  }
}
