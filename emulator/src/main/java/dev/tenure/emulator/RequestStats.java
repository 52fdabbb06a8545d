package dev.tenure.emulator;

import dev.tenure.emulator.s3.S3Request;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/** Counts S3 requests. Safe for any thread. */
final class RequestStats {
  record Counts(long requests, long bytesIn, long bytesOut) {
    Counts add(Counts other) {
      return new Counts(
          requests + other.requests, bytesIn + other.bytesIn, bytesOut + other.bytesOut);
    }
  }

  record Report(
      Counts total,
      Map<String, Counts> byMethod,
      Map<String, Map<String, Counts>> byPrefix,
      Map<String, Long> faults) {}

  private static final int MAX_PREFIXES = 1000;

  /** Leading directories up to one that is an identifier: hexadecimal, or long with digits. */
  private static final Pattern PREFIX =
      Pattern.compile("(?:(?![0-9a-f-]+/|(?=[^/]*\\d)[^/]{20,}/)[^/]*/){0,8}");

  private final Map<String, Map<String, Counts>> byPrefix = new TreeMap<>();
  private final Map<String, Long> faults = new TreeMap<>();

  void recordRequest(S3Request request) {
    add(request, new Counts(1, request.body().length, 0));
  }

  void recordResponse(S3Request request, int bodyBytes) {
    if (bodyBytes > 0) {
      add(request, new Counts(0, 0, bodyBytes));
    }
  }

  private void add(S3Request request, Counts counts) {
    Matcher matcher = PREFIX.matcher(request.getKeyOrPrefix());
    String prefix = matcher.lookingAt() ? S3Request.decodeKey(matcher.group()) : "";
    synchronized (this) {
      boolean fits = byPrefix.size() < MAX_PREFIXES || byPrefix.containsKey(prefix);
      byPrefix
          .computeIfAbsent(fits ? prefix : "(other)", _ -> new TreeMap<>())
          .merge(request.getOperation(), counts, Counts::add);
    }
  }

  synchronized void recordFault(String field) {
    faults.merge(field, 1L, Long::sum);
  }

  synchronized void reset() {
    byPrefix.clear();
    faults.clear();
  }

  synchronized String toJson() {
    Map<String, Counts> byMethod = new TreeMap<>();
    for (Map<String, Counts> methods : byPrefix.values()) {
      methods.forEach((method, counts) -> byMethod.merge(method, counts, Counts::add));
    }
    Counts total = byMethod.values().stream().reduce(new Counts(0, 0, 0), Counts::add);
    return JsonMapper.shared().writeValueAsString(new Report(total, byMethod, byPrefix, faults));
  }
}
