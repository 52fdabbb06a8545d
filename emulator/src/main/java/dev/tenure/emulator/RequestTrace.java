package dev.tenure.emulator;

import dev.tenure.emulator.s3.S3Request;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** Lists single answered requests, from {@link #start} to {@link #stop}. Safe for any thread. */
final class RequestTrace {
  private static final int MAX_REQUESTS = 500_000;

  /** Times are microseconds since the Unix epoch. */
  record Entry(
      long startMicros, long endMicros, String method, String key, long bytesIn, long bytesOut) {}

  record Report(List<Entry> requests, long omittedCount) {}

  private List<Entry> entries = new ArrayList<>();
  private long omittedCount;
  private volatile boolean isRecording;

  synchronized void start() {
    entries = new ArrayList<>();
    omittedCount = 0;
    isRecording = true;
  }

  void recordRequest(S3Request request, Instant startTime, int bytesOut) {
    if (isRecording) {
      add(
          new Entry(
              ChronoUnit.MICROS.between(Instant.EPOCH, startTime),
              ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
              request.getOperation(),
              S3Request.decodeKey(request.getKeyOrPrefix()),
              request.body().length,
              bytesOut));
    }
  }

  /** Returns the requests as JSON, in the order of their ends, and forgets them. */
  String stop() {
    Report report;
    synchronized (this) {
      report = new Report(entries, omittedCount);
      start();
      isRecording = false;
    }
    return JsonMapper.shared().writeValueAsString(report);
  }

  private synchronized void add(Entry entry) {
    if (entries.size() < MAX_REQUESTS) {
      entries.add(entry);
    } else {
      omittedCount++;
    }
  }
}
