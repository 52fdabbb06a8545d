package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.CoreConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.session.routing.RoutingConfig;
import dev.tenure.simulation.actor.ObjectFleet.Answer;
import dev.tenure.simulation.fleet.SimulationConfigs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Simulated handlers take no time, so a target below the commit latency makes a queue stand. */
final class RequestAdmissionTest {
  private static final int ROUND_COUNT = 20;
  private static final int REQUESTS_PER_ROUND = 400;

  private static ObjectFleet startFleet(Duration delayTarget) {
    CoreConfig defaults = SimulationConfigs.createDefaultConfig();
    var fleet =
        new ObjectFleet(
            1,
            new CoreConfig(
                defaults.cluster(),
                defaults.activation(),
                ActorConfig.createDefault(),
                RoutingConfig.createDefault().withQueueDelayTarget(delayTarget)),
            ObjectDefinition.of("test", ScriptedObject::new));
    fleet.findOwner(FIRST);
    fleet.findOwner(SECOND);
    return fleet;
  }

  /** Sends bursts to the first object, and checks that the second one answers during each. */
  private static List<Answer> sendBursts(ObjectFleet fleet) {
    var answers = new ArrayList<List<Answer>>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int count = 0; count < REQUESTS_PER_ROUND; count++) {
        answers.add(fleet.submit(FIRST, "POST", "append log x", null, null));
      }
      List<Answer> quietAnswers = fleet.submit(SECOND, "POST", "put key value", null, null);
      fleet.waitUntil("the quiet object answers", () -> !quietAnswers.isEmpty());
      assertThat(quietAnswers.getFirst().status()).isEqualTo(200);
    }
    fleet.waitUntil("all are answered", () -> answers.stream().noneMatch(List::isEmpty));
    return answers.stream().map(List::getFirst).toList();
  }

  @Test
  void refusesOnlyTheBusyObjectsRequestsAndRunsNoneOfThem() {
    ObjectFleet fleet = startFleet(Duration.ofNanos(200_000));

    List<Answer> answers = sendBursts(fleet);

    List<Answer> refused = answers.stream().filter(answer -> answer.status() != 200).toList();
    assertThat(refused)
        .isNotEmpty()
        .allMatch(answer -> answer.status() == 503 && answer.body().startsWith("overloaded"));
    assertThat(fleet.get(FIRST, "get").body())
        .isEqualTo("log=" + "x".repeat(answers.size() - refused.size()));
  }

  @Test
  void admitsEveryBurstThatIsServedWithinTheTarget() {
    ObjectFleet fleet = startFleet(RoutingConfig.createDefault().queueDelayTarget());

    assertThat(sendBursts(fleet)).allMatch(answer -> answer.status() == 200);
  }
}
