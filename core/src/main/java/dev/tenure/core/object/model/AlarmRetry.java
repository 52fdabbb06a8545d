package dev.tenure.core.object.model;

import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/** What an alarm stores after its handler has failed, so that the backoff survives a failover. */
public record AlarmRetry(long originalMillis, int failureCount) {
  /** An alarm that has not failed has no payload. */
  public static AlarmRetry decode(Operation.SetAlarm alarm) {
    if (alarm.payload().length == 0) {
      return new AlarmRetry(alarm.timeMillis(), 0);
    }
    var reader = new ByteReader(alarm.payload());
    return new AlarmRetry(reader.readVarint(), (int) reader.readVarint());
  }

  public byte[] encode() {
    return failureCount == 0
        ? new byte[0]
        : new ByteWriter().writeVarint(originalMillis).writeVarint(failureCount).toByteArray();
  }
}
