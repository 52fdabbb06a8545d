package dev.tenure.core.object.actor;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.monitoring.SlowObjects;
import dev.tenure.core.monitoring.TypeStatistics;
import dev.tenure.core.port.ExpiringMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the {@link TurnMeter}s of one shard report to. Thread: the shard. */
final class ActorMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ActorMonitor.class);

  private final NodeContext context;
  private final Map<String, TypeStatistics> statisticsByType = new HashMap<>();
  private final SlowObjects slowObjects = new SlowObjects();
  private final ExpiringMap<ObjectId, Boolean> loggedObjects;

  ActorMonitor(NodeContext context, Set<String> types) {
    this.context = context;
    this.loggedObjects = new ExpiringMap<>(context.scheduler(), Duration.ofMinutes(1));
    types.forEach(type -> statisticsByType.put(type, new TypeStatistics()));
  }

  TypeStatistics getStatistics(String type) {
    return Objects.requireNonNull(statisticsByType.get(type), type);
  }

  Map<String, TypeStatistics> copyStatistics() {
    return TypeStatistics.sumByType(List.of(statisticsByType));
  }

  SlowObjects getSlowObjects() {
    return slowObjects;
  }

  void reportSlowTurn(ObjectId objectId, String handlerName, long turnNanos) {
    context.events().recordEvent("turn_slow");
    if (loggedObjects.get(objectId) == null) {
      loggedObjects.put(objectId, true);
      LOGGER.warn(
          "slow turn: object={}, handler={}, millis={}",
          objectId,
          handlerName,
          TimeUnit.NANOSECONDS.toMillis(turnNanos));
    }
  }
}
