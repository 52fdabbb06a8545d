package dev.tenure.yjs;

import dev.tenure.yjs.Update.Deletion;
import dev.tenure.yjs.Update.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a document's stored updates contain, by client and clock. It is rebuilt from storage. */
final class DocumentIndex {
  private record ClientIndex(ClockRanges inserted, ClockRanges deleted) {}

  private final Map<Long, ClientIndex> clients = new TreeMap<>();
  private final List<Update> updates = new ArrayList<>();
  private boolean hasFormatMarker;

  /** Adds {@code update}, and returns whether it inserts or deletes anything new. */
  boolean add(Update update) {
    var runs = new ArrayList<Run>();
    for (Run run : update.runs()) {
      if (getClient(run.client()).inserted().add(run.startClock(), run.endClock())) {
        runs.add(run);
        hasFormatMarker = hasFormatMarker || Structs.containsFormatMarker(run);
      }
    }
    var deletions = new ArrayList<Deletion>();
    for (Deletion deletion : update.deletions()) {
      if (getClient(deletion.client()).deleted().add(deletion.startClock(), deletion.endClock())) {
        deletions.add(deletion);
      }
    }
    var added = new Update(List.copyOf(runs), List.copyOf(deletions));
    if (added.isEmpty()) {
      return false;
    }
    updates.add(added);
    return true;
  }

  boolean hasFormatMarker() {
    return hasFormatMarker;
  }

  byte[] encodeStateVector() {
    var encoder = new Encoder().writeVarint(clients.size());
    clients.forEach(
        (id, client) ->
            encoder.writeVarint(id).writeVarint(client.inserted().getFirstAbsentClock()));
    return encoder.toByteArray();
  }

  /** Returns the updates in the stored order, without the runs and deletions that they repeat. */
  List<Update> getUpdates() {
    return Collections.unmodifiableList(updates);
  }

  static Map<Long, Long> decodeStateVector(byte[] stateVector) {
    var decoder = new Decoder(stateVector);
    var clocks = new HashMap<Long, Long>();
    for (long clientCount = decoder.readVarint(); clientCount > 0; clientCount--) {
      clocks.put(decoder.readVarint(), decoder.readVarint());
    }
    return clocks;
  }

  private ClientIndex getClient(long id) {
    return clients.computeIfAbsent(id, _ -> new ClientIndex(new ClockRanges(), new ClockRanges()));
  }
}
