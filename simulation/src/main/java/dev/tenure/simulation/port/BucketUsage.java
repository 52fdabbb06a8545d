package dev.tenure.simulation.port;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;

/** Counts the requests of all clients of a {@link BucketStore}, and the bytes of their bodies. */
public final class BucketUsage {
  /** {@code byteCount} includes the bodies of refused PUTs. */
  public record Count(long requestCount, long byteCount) {
    public static final Count ZERO = new Count(0, 0);

    public Count add(Count other) {
      return new Count(requestCount + other.requestCount, byteCount + other.byteCount);
    }
  }

  private Map<String, Count> counts = new TreeMap<>();
  private ToLongBiFunction<String, Integer> weigher = (_, bodyBytes) -> bodyBytes;

  /** Sets the function from a key and the length of its body to the bytes that are charged. */
  public void setWeigher(ToLongBiFunction<String, Integer> newWeigher) {
    weigher = newWeigher;
  }

  /** Returns the counts since the last call, by kind, such as {@code PUT leases}. */
  public Map<String, Count> takeCounts() {
    Map<String, Count> taken = counts;
    counts = new TreeMap<>();
    return taken;
  }

  long weighBody(String key, int bodyBytes) {
    return weigher.applyAsLong(key, bodyBytes);
  }

  void addCount(String kind, long requestCount, long byteCount) {
    counts.merge(kind, new Count(requestCount, byteCount), Count::add);
  }
}
