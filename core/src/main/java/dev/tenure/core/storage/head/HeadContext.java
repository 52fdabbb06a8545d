package dev.tenure.core.storage.head;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.SalvageStore;
import org.jspecify.annotations.Nullable;

/** What the head writes of one shard share across incarnations. */
public record HeadContext(
    NodeContext node,
    HistoryStore backgroundStore,
    HistoryConfig config,
    SalvageStore salvageStore,
    Images images,
    WitnessQueue witnesses) {
  /** An image has only committed writes, so it is evidence against a current head (R18). */
  public interface Images {
    @Nullable Position findImagePosition(ObjectKey objectKey);

    void removeImage(ObjectKey objectKey);
  }

  /** Returns the position of this node's image if {@code head} has lost that write. */
  public @Nullable Position findImageAheadOf(ObjectKey objectKey, Head head) {
    Position imaged = images.findImagePosition(objectKey);
    return imaged != null && head.getLineage().hasLost(imaged) ? imaged : null;
  }
}
