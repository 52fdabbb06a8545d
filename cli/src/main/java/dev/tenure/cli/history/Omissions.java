package dev.tenure.cli.history;

import dev.tenure.api.ObjectId;
import dev.tenure.core.state.StateView;
import java.util.Iterator;

/** The pending work of one object that the export format does not carry. */
record Omissions(int alarmCount, int outboxEntryCount) {
  static final String ALARMS_FIELD = "omittedAlarms";
  static final String OUTBOX_FIELD = "omittedOutboxEntries";

  static Omissions count(StateView state) {
    return new Omissions(countElements(state.scanAlarms()), countElements(state.scanOutbox(0)));
  }

  boolean isEmpty() {
    return alarmCount == 0 && outboxEntryCount == 0;
  }

  String describe(ObjectId id) {
    return "%s: the export leaves out %d alarms and %d outbox entries"
        .formatted(id, alarmCount, outboxEntryCount);
  }

  private static int countElements(Iterator<?> elements) {
    int count = 0;
    for (; elements.hasNext(); elements.next()) {
      count++;
    }
    return count;
  }
}
