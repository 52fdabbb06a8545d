package dev.tenure.core.storage.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppliedWorkTest {
  private static final byte[] SECRET = "secret".getBytes(ISO_8859_1);
  private static final byte[] INBOX_ENTRY = {1, 2};
  private static final List<Operation> OPERATIONS =
      List.of(
          new Operation.Put("secret", SECRET),
          new Operation.SystemPut("pins", SECRET),
          new Operation.SystemPut("inbox/secret", INBOX_ENTRY),
          new Operation.IdempotentRequest("secret", SECRET),
          new Operation.ClientMessage("secret", 7, 6, SECRET));

  @Test
  void takesTheSameEntriesFromAStateAndItsRecordsAndNoContent() {
    var state = new ObjectState();
    state.apply(createRecord(OPERATIONS));
    var writer = new ByteWriter();
    new AppliedWorkBuilder(AppliedWork.NONE, "inbox/", 1).addState(state).build().write(writer);
    AppliedWork work = AppliedWork.read(new ByteReader(writer.toByteArray()));

    assertThat(work).isEqualTo(addOperations(AppliedWork.NONE, 1, OPERATIONS));
    assertThat(work.hasIdempotencyKey("secret", "secret")).isTrue();
    assertThat(work.hasIdempotencyKey("other", "secret")).isFalse();
    assertThat(work.getLastNumber("secret", "secret")).isEqualTo(7);
    assertThat(work.findInboxEntry("inbox/secret")).isEqualTo(INBOX_ENTRY);
    assertThat(new String(writer.toByteArray(), ISO_8859_1)).doesNotContain("secret");
  }

  @Test
  void dropsAKeyOnlyAfterItsLifetimeAndManyLaterKeysAndKeepsSenders() {
    List<Operation> requests =
        IntStream.range(0, AppliedWorkBuilder.MAX_EXPIRED_COUNT + 1)
            .<Operation>mapToObj(index -> new Operation.IdempotentRequest("key-" + index, SECRET))
            .toList();
    AppliedWork recent = addOperations(addOperations(AppliedWork.NONE, 1, OPERATIONS), 2, requests);
    AppliedWork aged = addOperations(recent, 2 * Deduplication.LIFETIME_MILLIS, List.of());

    assertThat(recent.hasIdempotencyKey("secret", "secret")).isTrue();
    assertThat(aged.hasIdempotencyKey("secret", "secret")).isFalse();
    assertThat(aged.hasIdempotencyKey("secret", "key-0")).isTrue();
    assertThat(aged.findInboxEntry("inbox/secret")).isEqualTo(INBOX_ENTRY);
  }

  @Test
  void reportsWhenTheUnexpiredKeysFitAgain() {
    AppliedWork work = addKeys(addKeys(AppliedWork.NONE, 1, 100), 2, 100);

    assertThat(work.computeExcessEndMillis(2200)).isZero();
    assertThat(work.computeExcessEndMillis(1100)).isEqualTo(1 + Deduplication.LIFETIME_MILLIS);
    assertThat(work.computeExcessEndMillis(1099)).isEqualTo(2 + Deduplication.LIFETIME_MILLIS);
  }

  @Test
  void keepsTheLatestNumberOfAClient() {
    List<Operation> messages =
        IntStream.rangeClosed(8, 2000)
            .<Operation>mapToObj(number -> new Operation.ClientMessage("secret", number, 0, SECRET))
            .toList();
    AppliedWork work = addOperations(addOperations(AppliedWork.NONE, 1, OPERATIONS), 2, messages);

    assertThat(work.getLastNumber("secret", "secret")).isEqualTo(2000);
  }

  @Test
  void mergesManyKeysInASmallHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                LargeMerge.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);

    assertThat(process.waitFor()).as(output).isZero();
  }

  static final class LargeMerge {
    private LargeMerge() {}

    public static void main(String[] arguments) {
      AppliedWork work = AppliedWork.NONE;
      for (int nowMillis = 1; nowMillis <= 3; nowMillis++) {
        work = addKeys(work, nowMillis, 300_000);
      }
      for (int index = 0; index < 10_000; index++) {
        assertThat(work.hasIdempotencyKey("secret", index % 4 + "-" + index))
            .isEqualTo(index % 4 != 0);
      }
    }
  }

  private static AppliedWork addKeys(AppliedWork earlier, long nowMillis, int keyCount) {
    var builder = new AppliedWorkBuilder(earlier, "inbox/", nowMillis);
    for (int index = 0; index < keyCount; index++) {
      builder.addRecord(
          createRecord(List.of(new Operation.IdempotentRequest(nowMillis + "-" + index, SECRET))));
    }
    return builder.build();
  }

  private static AppliedWork addOperations(
      AppliedWork earlier, long nowMillis, List<Operation> operations) {
    var builder = new AppliedWorkBuilder(earlier, "inbox/", nowMillis);
    builder.addRecord(createRecord(operations));
    return builder.build();
  }

  private static WriteRecord createRecord(List<Operation> operations) {
    return new WriteRecord(new Position(1, 1), 1, "secret", 1, operations);
  }
}
