package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.actor.ObjectFleet.Answer;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MissingImageTest {
  @Test
  @ExpectedFailure(message = "[the answers in the outage] Expecting actual: [503] to")
  void confirmsAWriteInAnOutageIfTheImageExceedsTheCapacity() {
    var objects =
        new ObjectFleet(
            1,
            ActivationConfig.create(Duration.ofSeconds(3), null, 1L << 40, 8192)
                .withClaimTimeout(Duration.ofHours(1)),
            ActorConfig.createDefault(),
            ObjectDefinition.of("test", ScriptedObject::new));
    var value = new byte[100_000];
    new Random(1).nextBytes(value);
    objects.post(FIRST, "put ballast " + Base64.getEncoder().encodeToString(value));
    objects.runFor(Duration.ofSeconds(30));

    objects.setUnavailablePrefix("");
    List<Answer> answers = objects.submit(FIRST, "POST", "put a 1", null, null);
    objects.runFor(Duration.ofSeconds(20));

    assertThat(answers)
        .as("the answers in the outage")
        .extracting(Answer::status)
        .containsExactly(200);
  }
}
