package dev.tenure.harness.bench;

/** The events that a run counts, with their names in the report. */
enum Counter {
  /** All confirmations, also those of the set-up and the warm-up. */
  CONFIRMED_WRITES("confirmedWrites"),
  /** Confirmations that arrived during the measurement. */
  MEASURED_WRITES("measuredWrites"),
  /** The payload bytes of the writes that were scheduled during the measurement. */
  PAYLOAD_BYTES("payloadBytes"),
  /** Wrong answers, and checks that could not finish. */
  VIOLATIONS("violations"),
  /** Writes that failed or got no answer. */
  FAILED_WRITES("failedWrites"),
  /** Scheduled writes that were not sent, because too many were unconfirmed. */
  SKIPPED_WRITES("skippedWrites"),
  /** With {@code --shed}, measured writes that were not sent because their socket was throttled. */
  REFUSED_WRITES("refusedWrites"),
  /** Sockets that had such a write. */
  REFUSED_SOCKETS("refusedSockets"),
  /** Sockets that were attached to their board for the first time. */
  ATTACHED_SOCKETS("attachedSockets"),
  /** Those of them that were connected to the board's owner. */
  SOCKETS_AT_OWNER("socketsAtOwner"),
  RETRIES("retries"),
  DISCONNECTS("disconnects"),
  EPOCH_CHANGES("epochChanges"),
  /** Subscriptions that received the whole state again instead of the changes. */
  RESYNCHRONIZATIONS("resynchronizations"),
  /** The keys and values of all received states. */
  STATE_BYTES("stateBytes"),
  CHANGES_SEEN("changesSeen"),
  CURSORS_SEEN("cursorsSeen"),
  /** Visitors whose changes were compared with those of a resident. */
  VISITS_CHECKED("visitsChecked"),
  /** States that were compared with the confirmed writes. */
  STATES_CHECKED("statesChecked");

  private final String reportName;

  Counter(String reportName) {
    this.reportName = reportName;
  }

  String getReportName() {
    return reportName;
  }
}
