package dev.tenure.core.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Principal;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.AppliedWorkBuilder;
import dev.tenure.core.storage.state.Deduplication;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdempotencyGapTest {
  @Test
  void refusesAKeyWithoutATimeOnlyForOneLifetimeAfterUnreadableRecords() {
    var builder = new AppliedWorkBuilder(AppliedWork.NONE, "inbox/", 2000);
    builder.addGap(1000);
    AppliedWork work = builder.build();
    var request =
        new Invocation.Http(
            Principal.named("user"), "POST", "/", "", List.of(), new byte[0], "key", null);
    long endMillis = 1000 + Deduplication.LIFETIME_MILLIS;

    assertThat(IdempotencyTime.findRefusal(request, work, endMillis)).isNotNull();
    assertThat(IdempotencyTime.findRefusal(request, work, endMillis + 1)).isNull();
  }
}
