package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.simulation.port.BucketStore;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** R18: any number of declared losses hides no earlier one that was not declared. */
class LongLossListTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final BucketStore bucket = objects.fleet.getBucket();

  @Test
  void reportsAnUndeclaredLossThatPrecedesManyDeclaredOnes() {
    writeAndRelease("put a 1");
    Map<String, byte[]> heads = bucket.copyKeys(HistoryKeys.HEAD_PREFIX);
    Map<String, byte[]> witnesses = bucket.copyKeys(HeadWitness.PREFIX);
    Position lost = writeAndRelease("put a 2");
    bucket.replaceKeys(HistoryKeys.HEAD_PREFIX, heads);
    bucket.replaceKeys(HeadWitness.PREFIX, witnesses);
    writeAndRelease("put a 3");
    declareLosses();
    assertThat(objects.readLossReports()).isEmpty();

    assertThat(objects.request(FIRST, "GET", "get", null, lost).status()).isEqualTo(409);

    assertThat(objects.readLossReports())
        .as("the reports of the undeclared loss")
        .extracting(LossReport::position)
        .containsExactly(lost);
  }

  private Position writeAndRelease(String command) {
    Position position = objects.post(FIRST, command).position();
    objects.runFor(ActivationConfig.createDefault().idleTimeout().plusSeconds(10));
    return position;
  }

  /** Adds more loss entries than the epoch table can have, as recoveries from a backup do. */
  private void declareLosses() {
    Head head = objects.readHead(FIRST);
    int maxEpochCount = HistoryConfig.createDefault().maxEpochCount();
    for (int count = 0; count <= maxEpochCount; count++) {
      head = head.forkInto(new UUID(1, count), head.epoch() + 2);
    }
    ObjectKey key = ObjectKey.of(FIRST);
    String headKey = HistoryKeys.getHeadKey(key);
    bucket.replaceKeys(headKey, Map.of(headKey, head.encode(key, new UUID(1, 1))));
  }
}
