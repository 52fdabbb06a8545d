package dev.tenure.yjs;

import dev.tenure.yjs.Update.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides what one peer lacks into pages.
 *
 * <p>After each message, Yjs deletes the format markers that look redundant, and in a state that no
 * author had, live markers do. So a message merges whole stored updates, with their deletions and
 * in the stored order. The peer then only passes through earlier versions of the document, also if
 * it loads a local copy meanwhile. Even there a concurrent edit can cover a marker that is live
 * later, so a document with markers is divided only where the message limit requires it.
 */
final class SyncTransfer {
  private static final int TARGET_STRUCT_BYTES = 512 * 1024;

  /** Below the host's message limit. Only a single stored update can exceed it. */
  private static final int MAX_MERGED_BYTES = 4_000_000;

  record Page(List<byte[]> updates, boolean isLast) {}

  /** By client, the clocks that the peer had or that were sent. */
  private final Map<Long, ClockRanges> coveredClocks = new HashMap<>();

  private int nextUpdateIndex;

  SyncTransfer(Map<Long, Long> peerClocks) {
    peerClocks.forEach((client, clock) -> getCoveredClocks(client).add(0, clock));
  }

  /** Returns about {@code maxBytes} more of {@code index}, which may grow between calls. */
  Page takePage(DocumentIndex index, long maxBytes) {
    List<Update> storedUpdates = index.getUpdates();
    int targetBytes = index.hasFormatMarker() ? MAX_MERGED_BYTES : TARGET_STRUCT_BYTES;
    var updates = new ArrayList<byte[]>();
    long pageBytes = 0;
    do {
      updates.add(takeMergedUpdate(storedUpdates, targetBytes).encode());
      pageBytes += updates.getLast().length;
    } while (nextUpdateIndex < storedUpdates.size() && pageBytes < maxBytes);
    return new Page(updates, nextUpdateIndex == storedUpdates.size());
  }

  private Update takeMergedUpdate(List<Update> storedUpdates, int targetBytes) {
    var merger = new UpdateMerger();
    long structBytes = 0;
    long unmergedBytes = 0;
    while (nextUpdateIndex < storedUpdates.size() && structBytes < targetBytes) {
      Update missing = omitCoveredStructs(storedUpdates.get(nextUpdateIndex));
      int updateBytes = missing.isEmpty() ? 0 : missing.encode().length;
      if (unmergedBytes > 0 && unmergedBytes + updateBytes > MAX_MERGED_BYTES) {
        break;
      }
      for (Run struct : missing.runs()) {
        getCoveredClocks(struct.client()).add(struct.startClock(), struct.endClock());
        merger.addStruct(struct);
        structBytes += struct.structs().length;
      }
      missing.deletions().forEach(merger::addDeletion);
      unmergedBytes += updateBytes;
      nextUpdateIndex++;
    }
    return merger.buildUpdate();
  }

  /** Returns one run for each missing struct. A state vector does not describe the deletions. */
  private Update omitCoveredStructs(Update update) {
    List<Run> structs =
        update.runs().stream()
            .filter(this::hasMissingClocks)
            .flatMap(run -> run.splitStructs().stream())
            .filter(this::hasMissingClocks)
            .toList();
    return new Update(structs, update.deletions());
  }

  private boolean hasMissingClocks(Run run) {
    return !getCoveredClocks(run.client()).contains(run.startClock(), run.endClock());
  }

  private ClockRanges getCoveredClocks(long client) {
    return coveredClocks.computeIfAbsent(client, _ -> new ClockRanges());
  }
}
