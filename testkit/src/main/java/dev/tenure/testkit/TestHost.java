package dev.tenure.testkit;

import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectId;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.turn.HostEnvironment;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Hosts object types inside a test. It runs the production protocols on a simulated clock, network,
 * disks and bucket, so a test repeats exactly, uses no thread or file, and needs no cleanup.
 *
 * <p>Thread: the test's. Handlers run on it, and only inside calls of this package.
 */
public final class TestHost {
  private final TestCluster cluster;

  private TestHost(TestCluster cluster) {
    this.cluster = cluster;
  }

  /** Starts a host for classes that have {@link dev.tenure.api.ObjectType}. */
  @SafeVarargs
  public static TestHost start(Class<? extends DurableObject>... objectClasses) {
    return builder(objectClasses).start();
  }

  @SafeVarargs
  public static Builder builder(Class<? extends DurableObject>... objectClasses) {
    return new Builder(objectClasses);
  }

  public TestObject getObject(String type, String name) {
    return new TestObject(cluster, new ObjectId(type, name), "");
  }

  /** Returns the simulated time. Each call into an object also advances it by some milliseconds. */
  public Instant getTime() {
    return cluster.getTime();
  }

  /** Lets {@code duration} pass: alarms fire, retries run, and idle objects leave memory. */
  public void advanceTime(Duration duration) {
    cluster.getFleet().runFor(requireNotNegative(duration));
  }

  /**
   * Sets the clock forward at once, then lets a minute pass so that the overdue alarms fire. It
   * suits days and months, for which {@link #advanceTime} is slow.
   */
  public void skipTime(Duration duration) {
    cluster.skipTime(requireNotNegative(duration));
  }

  /** Replaces the code by a rolling restart, with the same settings and secrets. */
  @SafeVarargs
  public final void deploy(Class<? extends DurableObject>... objectClasses) {
    var environment = cluster.getApplication().getEnvironment();
    cluster.deploy(Application.fromClasses("deployed", environment, objectClasses));
  }

  private static Duration requireNotNegative(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("duration must not be negative, got " + duration);
    }
    return duration;
  }

  /** The settings and secrets of a {@link TestHost}. */
  public static final class Builder {
    private final Class<?>[] objectClasses;
    private final Map<String, String> settings =
        new LinkedHashMap<>(Map.of("tenure.allow-anonymous", "true"));
    private final Map<String, String> secrets = new LinkedHashMap<>();

    private Builder(Class<?>[] objectClasses) {
      this.objectClasses = objectClasses;
    }

    public Builder setSetting(String name, String value) {
      settings.put(name, value);
      return this;
    }

    public Builder setSecret(String name, String value) {
      secrets.put(name, value);
      return this;
    }

    public TestHost start() {
      var environment = new HostEnvironment(settings, secrets);
      return new TestHost(
          new TestCluster(Application.fromClasses("test", environment, objectClasses)));
    }
  }
}
