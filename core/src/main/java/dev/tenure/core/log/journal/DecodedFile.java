package dev.tenure.core.log.journal;

import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.journal.JournalFormat.Frame;
import dev.tenure.core.log.journal.JournalFormat.Item;
import dev.tenure.core.log.journal.JournalFormat.Kind;
import dev.tenure.core.model.IncarnationId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one journal file says, with each copy's consecutive items merged, so that the loop applies a
 * few dozen of them. It does not retain the file's content.
 *
 * <p>Thread: any one builds it, and then the log's loop reads it.
 */
final class DecodedFile {
  record CopyKey(IncarnationId incarnation, long copyId) {}

  /** One marker, or the items of one copy that fill an extent. */
  static final class MergedItem {
    final CopyKey key;
    final Kind kind;

    /** Its offsets are equal if there are no entries. */
    final Extent extent;

    long commitMark;

    /** Null if the entries are not to be cached. */
    @Nullable EntryRun cachedRun;

    private final ArrayList<LogEntry> entries;

    private MergedItem(CopyKey key, Extent.FileRange range, Item item) {
      this.key = key;
      kind = item.kind();
      extent = new Extent(range, item.run());
      commitMark = item.commitMark();
      entries = new ArrayList<>(item.run().entries());
    }

    private void addItem(Extent.FileRange range, Item item) {
      commitMark = Math.max(commitMark, item.commitMark());
      if (!item.run().entries().isEmpty()) {
        extent.addRun(range, item.run());
        entries.addAll(item.run().entries());
      }
    }

    private void detachFromContent(boolean isCached) {
      var run = new EntryRun(extent.startOffset, entries);
      if (isCached) {
        cachedRun = run.copyEntries();
      } else {
        extent.recordCount = run.countRecords();
      }
      entries.clear();
      entries.trimToSize();
    }
  }

  final List<MergedItem> items = new ArrayList<>();

  /** The payload index of the last invalid frame that a valid one follows, or -1. */
  int corruptionIndex = -1;

  /** The payload index at which the last valid frame ends, or 0. */
  int framesEnd;

  /** As {@link JournalSectors#decodeInPlace} returns it. */
  final int damageEnd;

  private final JournalFile file;
  private final int fileBytes;
  private final Map<CopyKey, MergedItem> openItems = new HashMap<>();

  /** Overwrites {@code content}. It throws only for an intact frame of an unknown format. */
  DecodedFile(JournalFile file, byte[] content, int fileBytes, LongPredicate isCopyIdCached) {
    this.file = file;
    this.fileBytes = fileBytes;
    damageEnd = JournalSectors.decodeInPlace(content);
    JournalFormat.forEachFrame(content, file.getSalt(), this::addFrame);
    items.forEach(item -> item.detachFromContent(isCopyIdCached.test(item.key.copyId())));
  }

  private void addFrame(Frame frame) {
    if (frame.followsCorruption()) {
      corruptionIndex = framesEnd;
    }
    var range = new Extent.FileRange(file, framesEnd, frame.endIndex());
    framesEnd = frame.endIndex();
    for (Item item : frame.items()) {
      var key = new CopyKey(item.incarnation(), item.copyId());
      MergedItem open = item.kind() == Kind.ENTRIES ? openItems.get(key) : null;
      if (open != null && open.extent.canAdd(range, item.run(), fileBytes)) {
        open.addItem(range, item);
      } else {
        items.add(new MergedItem(key, range, item));
        if (item.kind() == Kind.ENTRIES) {
          openItems.put(key, items.getLast());
        }
      }
    }
  }
}
