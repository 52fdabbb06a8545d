package dev.tenure.cli.scan;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.model.Sha256;
import dev.tenure.core.storage.history.CreationMark;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/**
 * The key by which an import or a recovery is resumed. Without it, a rerun would create the objects
 * again that have run and were deleted since.
 *
 * <p>Invariant: the key exists from before the first head until a run has succeeded.
 *
 * <p>Thread: one at a time.
 */
public final class ResumeMarker {
  public static final String PREFIX = "unfinished/";
  public static final String DELETION_WARNING =
      "was deleted after an earlier run of this command created it, and stays deleted; to create it again, repeat the command after it has succeeded";

  private record Content(long startMillis) {}

  private final BucketSession session;
  private final String key;
  private final CreationMark mark;

  /** {@code command} is equal for all runs with the same input. The key has only its hash. */
  public ResumeMarker(BucketSession session, String command) {
    byte[] digest = Sha256.computeDigest(command.getBytes(StandardCharsets.UTF_8));
    this.session = session;
    this.key = PREFIX + HexFormat.of().formatHex(digest);
    this.mark =
        session
            .readKey(key, body -> Json.decode(key, body, Content.class))
            .map(content -> new CreationMark(content.startMillis(), true))
            .orElseGet(() -> new CreationMark(System.currentTimeMillis(), false));
  }

  public CreationMark getMark() {
    return mark;
  }

  public void createKey() {
    if (!mark.isResumed()) {
      session.writeKey(key, null, Json.encode(new Content(mark.startMillis())));
    }
  }

  public void deleteKey() {
    session.deleteKey(key);
  }
}
