package dev.tenure.simulation.fleet;

import dev.tenure.core.model.Peer;
import dev.tenure.simulation.port.Volume;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A node's disk, which can move to another machine, and the processes that have run on it. */
public final class DataDirectory {
  private final Volume journal;
  private final Volume images;
  private final List<UUID> processIds = new ArrayList<>();
  private @Nullable UUID diskId;
  private boolean isDamaged;

  DataDirectory(Volume journal, Volume images) {
    this.journal = journal;
    this.images = images;
  }

  public Volume getJournal() {
    return journal;
  }

  public Volume getImages() {
    return images;
  }

  /** Returns null until a process has started on this disk. */
  public @Nullable UUID getDiskId() {
    return diskId;
  }

  public List<UUID> getProcessIds() {
    return Collections.unmodifiableList(processIds);
  }

  /** Whether the journal was ever corrupted or rolled back. */
  public boolean isDamaged() {
    return isDamaged;
  }

  public void markDamaged() {
    isDamaged = true;
  }

  void addProcess(Peer peer) {
    processIds.add(peer.processId());
    diskId = peer.diskId();
  }
}
