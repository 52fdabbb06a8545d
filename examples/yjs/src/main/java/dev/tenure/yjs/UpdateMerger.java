package dev.tenure.yjs;

import dev.tenure.yjs.Update.Deletion;
import dev.tenure.yjs.Update.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Merges structs and deletions, in any order and with overlaps, into one update. */
final class UpdateMerger {
  private final List<Run> structs = new ArrayList<>();
  private final List<Deletion> deletions = new ArrayList<>();

  /** Adds a run of one struct. */
  void addStruct(Run struct) {
    structs.add(struct);
  }

  void addDeletion(Deletion deletion) {
    if (deletion.startClock() < deletion.endClock()) {
      deletions.add(deletion);
    }
  }

  Update buildUpdate() {
    structs.sort(Comparator.comparingLong(Run::client).thenComparingLong(Run::startClock));
    var runs = new ArrayList<Run>();
    for (Run struct : structs) {
      boolean isSameClient = !runs.isEmpty() && runs.getLast().client() == struct.client();
      long nextClock = isSameClient ? runs.getLast().endClock() : 0;
      if (struct.startClock() >= nextClock) {
        runs.add(struct);
      } else if (struct.endClock() > nextClock) {
        runs.add(Structs.sliceStruct(struct, nextClock));
      }
    }
    return new Update(runs, mergeDeletions());
  }

  /** The deletions of one update are sorted already, so a single large update takes linear time. */
  private List<Deletion> mergeDeletions() {
    deletions.sort(
        Comparator.comparingLong(Deletion::client).thenComparingLong(Deletion::startClock));
    var merged = new ArrayList<Deletion>();
    for (Deletion deletion : deletions) {
      if (merged.isEmpty()
          || merged.getLast().client() != deletion.client()
          || merged.getLast().endClock() < deletion.startClock()) {
        merged.add(deletion);
      } else if (merged.getLast().endClock() < deletion.endClock()) {
        long startClock = merged.removeLast().startClock();
        merged.add(new Deletion(deletion.client(), startClock, deletion.endClock()));
      }
    }
    return merged;
  }
}
