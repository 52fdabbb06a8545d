package dev.tenure.core.actor;

import dev.tenure.core.endpoint.SessionOutput;
import dev.tenure.core.state.Entry;
import dev.tenure.core.state.StateSnapshot;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends the entries of a snapshot under each prefix, and then Synced. Thread: the loop. */
final class StateTransfer implements SessionBacklog.Transfer {
  private static final int ENTRY_OVERHEAD_BYTES = 8;

  private final List<String> prefixes;
  private final StateSnapshot snapshot;
  private final int pieceBytes;
  private int prefixIndex;
  private @Nullable Iterator<Entry> entries;

  StateTransfer(List<String> prefixes, StateSnapshot snapshot, ActorConfig config) {
    this.prefixes = prefixes;
    this.snapshot = snapshot;
    this.pieceBytes = config.pieceBytes();
  }

  @Override
  public SessionBacklog.Progress sendPiece(SessionOutput output) {
    String prefix = prefixes.get(prefixIndex);
    boolean isFirst = entries == null;
    if (entries == null) {
      entries = snapshot.scanPrefix(prefix);
    }
    var piece = new ArrayList<ServerFrame.Entry>();
    for (int byteCount = 0; byteCount < pieceBytes && entries.hasNext(); ) {
      Entry entry = entries.next();
      piece.add(new ServerFrame.Entry(entry.key(), entry.value()));
      byteCount += entry.key().length() + entry.value().length + ENTRY_OVERHEAD_BYTES;
    }
    boolean isLast = !entries.hasNext();
    output.sendFrame(new ServerFrame.State(prefix, snapshot.getPosition(), isFirst, isLast, piece));
    if (isLast) {
      output.sendFrame(new ServerFrame.Synced(prefix, snapshot.getPosition()));
      entries = null;
      prefixIndex++;
    }
    return prefixIndex == prefixes.size()
        ? SessionBacklog.Progress.DONE
        : SessionBacklog.Progress.MORE;
  }
}
