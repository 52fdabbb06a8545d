package dev.tenure.core.storage.run;

import java.util.List;

/** Changes of keys, which apply on top of the older layers: a sorted run, or a memtable. */
public interface Layer {
  /** Returns the size of the entries before compression. */
  long contentBytes();

  /** Returns one cursor for each of its sorted sequences, the newest first. */
  List<LayerCursor> openCursors(RunSession session, ScanRange range);
}
