package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Write;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code readWrites} shows the keys of a copy exactly if the copy has committed. */
class CopyHistoryTest {
  private static final int KEY_COUNT = 8;

  private final List<Write> writes = new ArrayList<>();
  private final ObjectFleet fleet = ObjectFleet.start(Copying::new);
  private int pageSize;

  private final class Copying extends ScriptedObject {
    Copying(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      if (context.getId().equals(SECOND)) {
        return super.onRequest(request);
      } else if (request.method().equals("POST")) {
        return context.copyFrom(SECOND).respondWith(_ -> super.onRequest(request));
      }
      long afterSequence = writes.isEmpty() ? 0 : writes.getLast().position().sequence();
      return context
          .getHistory()
          .readWrites(afterSequence, pageSize)
          .respondWith(page -> Response.text(200, String.valueOf(writes.addAll(page))));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void hidesTheKeysOfARefusedCopy(int maxCount) {
    pageSize = maxCount;
    for (int index = 0; index < KEY_COUNT; index++) {
      fleet.post(SECOND, "fill " + index + " 1000000");
    }

    assertThat(fleet.post(FIRST, "refuse").status()).isEqualTo(418);
    assertThat(countChanges()).isZero();

    assertThat(fleet.post(FIRST, "count-in-field").status()).isEqualTo(200);
    assertThat(countChanges()).isEqualTo(KEY_COUNT);
  }

  private int countChanges() {
    writes.clear();
    String hasMore;
    do {
      hasMore = fleet.get(FIRST, "").body();
    } while (hasMore.equals("true"));
    assertThat(hasMore).isEqualTo("false");
    return writes.stream().mapToInt(write -> write.changes().size()).sum();
  }
}
