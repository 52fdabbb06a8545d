package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A whole process stops without warning, heartbeats included, and then continues. */
class StalledNodeTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);

  @Test
  void keepsTheLeaseThroughAStallOf500Milliseconds() {
    checkLeaseSurvivesStall(Duration.ofMillis(500));
  }

  @Test
  @ExpectedFailure(message = "[the revoked leases] expected: 0L but was: 1L")
  void keepsTheLeaseThroughAStallOf2Seconds() {
    checkLeaseSurvivesStall(Duration.ofSeconds(2));
  }

  private void checkLeaseSurvivesStall(Duration duration) {
    objects.post(FIRST, "put key value");
    objects.runFor(Duration.ofMinutes(1));

    Runnable resume = objects.findOwner(FIRST).suspend(true);
    objects.runFor(duration);
    resume.run();
    objects.runFor(Duration.ofSeconds(5));

    assertThat(objects.get(FIRST, "get key").body()).isEqualTo("key=value");
    assertThat(objects.getEventCount("lease_revoked")).as("the revoked leases").isZero();
  }
}
