package dev.tenure.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.node.s3.S3Config;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.World;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.AbstractCollection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a command gives up on its bucket, in virtual time. */
class BucketSessionTest {
  private static final String FAILING_KEY = "history/chunk";

  private final World world = new World(1, null);
  private final SimulatedProcess loop = new SimulatedProcess(world, "cli");

  @Test
  void waitsForATransferOfAMinuteAfterATimeout() {
    assertThat(readKey(new SlowBucket(1))).isEmpty();
  }

  @Test
  void reportsAnOutageAfterThirtySecondsOfTimeouts() {
    assertThatThrownBy(() -> readKey(new SlowBucket(Integer.MAX_VALUE)))
        .hasMessageContaining("keep failing: timeout");

    assertThat(Duration.ofNanos(world.getNowNanos()).toSeconds()).isBetween(30L, 36L);
  }

  @ParameterizedTest
  @CsvSource({"0, " + FAILING_KEY, "503, " + FAILING_KEY, "503, holds/heads/key"})
  void reportsAFailingPrefixAlthoughAnotherOneAnswers(int status, String failingKey) {
    BucketSession session = openSession(new PrefixFailingBucket(status, failingKey));
    readPeriodically(session, "holds/open/hold");

    assertThatThrownBy(() -> session.readKey(failingKey))
        .hasMessageContaining("keep failing")
        .hasMessageContaining("injected");

    assertThat(Duration.ofNanos(world.getNowNanos()).toSeconds()).isBetween(30L, 38L);
  }

  @Test
  void retriesAKeyWhileOthersOfItsPrefixAreAnswered() {
    BucketSession session = openSession(new PrefixFailingBucket(0, FAILING_KEY));
    readPeriodically(session, "history/other");

    assertThat(session.readKey(FAILING_KEY)).isEmpty();
  }

  @Test
  void countsTheKeysOfAScanOnce() {
    var sizeCallCount = new AtomicInteger();
    List<ObjectKey> keys =
        IntStream.range(0, 100)
            .mapToObj(i -> ObjectKey.of(new ObjectId("board", "b" + i)))
            .toList();
    var countingKeys =
        new AbstractCollection<ObjectKey>() {
          @Override
          public Iterator<ObjectKey> iterator() {
            return keys.iterator();
          }

          @Override
          public int size() {
            sizeCallCount.incrementAndGet();
            return keys.size();
          }
        };
    var visited = new ConcurrentLinkedQueue<ObjectKey>();

    new ObjectScan(openSession(new SlowBucket(0)), new PrintWriter(Writer.nullWriter()))
        .visitKeys(countingKeys, "test", visited::add);

    assertThat(visited).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(sizeCallCount).hasValue(1);
  }

  private void readPeriodically(BucketSession session, String key) {
    loop.schedule(
        TimeUnit.SECONDS.toNanos(10),
        () -> session.getBucketClient().get(key, _ -> readPeriodically(session, key)));
  }

  private Optional<Bucket.Found> readKey(Bucket bucket) {
    return openSession(bucket).readKey("key");
  }

  private BucketSession openSession(Bucket bucket) {
    var config = S3Config.createWithKey("s3://tenure/test", URI.create("http://store"), "a", "b");
    return ScopedValue.where(CommandEnvironment.CURRENT, new SimulatedEnvironment(bucket))
        .call(() -> BucketSession.openPossiblyEmpty(config));
  }

  /** Its first reads time out, and the next one takes a minute. */
  private final class SlowBucket extends ReadOnlyBucket {
    private int remainingTimeoutCount;

    SlowBucket(int timeoutCount) {
      remainingTimeoutCount = timeoutCount;
    }

    @Override
    public void get(String key, Consumer<GetResult> callback) {
      boolean timesOut = remainingTimeoutCount-- > 0;
      loop.schedule(
          TimeUnit.SECONDS.toNanos(timesOut ? 2 : 60),
          () -> callback.accept(timesOut ? new Failure(0, "timeout") : new Absent()));
    }
  }

  /** Reads of {@code failingKey} fail with {@code status} for two minutes. */
  private final class PrefixFailingBucket extends ReadOnlyBucket {
    private final int status;
    private final String failingKey;

    PrefixFailingBucket(int status, String failingKey) {
      this.failingKey = failingKey;
      this.status = status;
    }

    @Override
    public void get(String key, Consumer<GetResult> callback) {
      boolean fails = key.equals(failingKey) && world.getNowNanos() < TimeUnit.MINUTES.toNanos(2);
      loop.schedule(
          TimeUnit.MILLISECONDS.toNanos(fails ? 2000 : 10),
          () -> callback.accept(fails ? new Failure(status, "injected") : new Absent()));
    }
  }

  private abstract static class ReadOnlyBucket implements Bucket {
    @Override
    public void putConditionally(
        String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {}

    @Override
    public void list(String prefix, String startAfter, Consumer<ListResult> callback) {}

    @Override
    public void delete(String key, Consumer<DeleteResult> callback) {}
  }

  private final class SimulatedEnvironment extends WorldEnvironment {
    private final Bucket bucket;

    SimulatedEnvironment(Bucket bucket) {
      super(world);
      this.bucket = bucket;
    }

    @Override
    public StoreConnection openStore(S3Config config) {
      return new StoreConnection(loop, bucket, world::getWallMillis, () -> false, loop::terminate);
    }

    @Override
    public <T> T waitFor(CompletableFuture<T> result, Duration timeout) throws TimeoutException {
      sleep(timeout);
      if (!result.isDone()) {
        throw new TimeoutException();
      }
      return result.join();
    }

    @Override
    public void sleep(Duration duration) {
      world.getQueue().runUntil(() -> false, duration.toNanos());
    }

    @Override
    public AdminResponse sendAdminRequest(HttpRequest request, Duration timeout) {
      throw new UnsupportedOperationException();
    }
  }
}
