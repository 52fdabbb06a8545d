package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Codec;
import dev.tenure.api.Connection;
import dev.tenure.api.KeyRange;
import dev.tenure.api.ObjectContext;
import dev.tenure.client.protocol.CallResult;
import dev.tenure.client.protocol.Mirror;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.LibraryClient;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the Java library with changing, nested subscriptions through stalls, half-open sockets,
 * absences and failovers. {@code -Dtenure.client.seeds=N} sets the number of seeds.
 */
class ClientLibraryTest {
  private static final int STEP_COUNT = 150;
  private static final List<String> KEYS =
      List.of("a/x/1", "a/x/2", "a/y/1", "a/1", "b/1", "b/x/1");
  private static final List<String> PREFIXES = List.of("a/", "a/x/", "a/y/", "b/", "b/x/");
  private static final List<String> SCOPES =
      List.of("a/", "a/x/", "a/x/,a/y/", "a/,b/", "a/y/,b/x/", "b/");

  private final Map<String, User> users = new LinkedHashMap<>();
  private final NavigableMap<Long, Map<String, String>> statesBySequence = new TreeMap<>();
  private final Set<MirrorView> mirrorViews = new HashSet<>();
  private final List<String> violations = new ArrayList<>();
  private ObjectFleet fleet;
  private World world;
  private boolean drainsNodes;

  private record MirrorView(String prefix, long sequence, Map<String, String> entries) {}

  /**
   * Subscribes a new connection to its user's stored scope, and allows each user one connection.
   */
  private final class Room extends ScriptedObject {
    private final Map<String, Long> connectionIds = new HashMap<>();

    Room(ObjectContext context) {
      super(context);
    }

    @Override
    public void onOpen(Connection connection) {
      onResume(connection);
      String name = connection.getPrincipal().name();
      if (users
          .get(name)
          .client
          .links
          .get(Integer.parseInt(connection.getRequest().query()))
          .isStandby) {
        violations.add("onOpen ran for a hedge that " + name + " had not activated");
      }
      connection.setPresence(new byte[1]);
      setScope(connection, storage.get("scope/" + name, Codec.STRING).orElse("a/"));
    }

    @Override
    public void onResume(Connection connection) {
      Long otherId = connectionIds.put(connection.getPrincipal().name(), connection.getId());
      if (otherId != null && otherId != connection.getId()) {
        violations.add(connection.getPrincipal().name() + " has two connections");
      }
    }

    @Override
    public void onClose(Connection connection) {
      connectionIds.remove(connection.getPrincipal().name());
    }

    @Override
    String runScript(byte[] script, Connection connection) {
      String[] words = toText(script).split(" ", 2);
      switch (words[0]) {
        case "scope" -> setScope(connection, words[1]);
        case "delete-prefix" -> storage.deleteRange(KeyRange.withPrefix(words[1]));
        case "read" -> {
          return storage.get(words[1], Codec.STRING).orElse("");
        }
        default -> {
          return super.runScript(script, connection);
        }
      }
      return "";
    }

    private static void setScope(Connection connection, String scope) {
      List<String> prefixes = List.of(scope.split(",", -1));
      PREFIXES.stream()
          .filter(prefix -> !prefixes.contains(prefix))
          .forEach(connection::unsubscribe);
      prefixes.forEach(connection::subscribe);
      connection.setAttachment(toBytes(scope));
    }
  }

  private final class User implements SessionListener {
    final LibraryClient client;
    final Set<Long> presentIds = new HashSet<>();
    final List<String> confirmedWrites = new ArrayList<>();
    final Set<String> unknownWrites = new HashSet<>();
    int writeCount;

    User(String name) {
      client =
          new LibraryClient(
              fleet.fleet, name, ObjectFleet.FIRST, LibraryClient.Entry.URL_LIST, this);
    }

    void appendToLog() {
      String text = "w" + writeCount++;
      client
          .getSession()
          .send(
              toBytes("append log/%s %s,".formatted(client.name, text)),
              result -> {
                if (result instanceof CallResult.Success) {
                  confirmedWrites.add(text);
                } else if (result instanceof CallResult.Failed(HostError error)
                    && error.outcome() == Outcome.UNKNOWN) {
                  unknownWrites.add(text);
                }
              });
    }

    MirrorView readMirror(String prefix) {
      Mirror mirror = client.getSession().findMirror(prefix);
      if (mirror == null) {
        return null;
      }
      var entries = new TreeMap<String, String>();
      mirror.getEntries().forEach((key, value) -> entries.put(key, toText(value)));
      return new MirrorView(prefix, mirror.getPosition().sequence(), entries);
    }

    @Override
    public void onFrame(ServerFrame frame) {
      switch (frame) {
        case ServerFrame.Welcome _ -> presentIds.clear();
        case ServerFrame.Presence presence when presence.joined() ->
            presentIds.add(presence.connectionId());
        case ServerFrame.Presence presence -> presentIds.remove(presence.connectionId());
        default ->
            PREFIXES.stream()
                .map(this::readMirror)
                .filter(view -> view != null)
                .forEach(mirrorViews::add);
      }
    }

    @Override
    public void onProtocolViolation(String description) {
      violations.add(description);
    }

    @Override
    public void onFailed(HostError error) {
      violations.add(client.name + " has ended: " + error);
    }
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("tenure.client.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsExactMirrorsAndOneConnection(long seed) {
    runSeed(seed);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsThemWhileNodesDrain(long seed) {
    drainsNodes = true;
    runSeed(seed);
  }

  private void runSeed(long seed) {
    fleet =
        new ObjectFleet(seed, ActorConfig.createDefault(), ObjectDefinition.of("test", Room::new));
    world = fleet.world;
    statesBySequence.put(0L, Map.of());
    // A large state makes a catch-up by Changes the cheaper way.
    fleet.post(FIRST, "fill padding 100000");
    List.of("ada", "grace", "edsger").forEach(name -> users.put(name, new User(name)));
    for (int step = 0; step < STEP_COUNT; step++) {
      runRandomStep(world.drawElement(List.copyOf(users.values())));
      fleet.runFor(Duration.ofNanos(world.drawNanos(1, 1500)));
    }
    // Longer than every fault and the library's timeouts, but shorter than a node's for a socket.
    fleet.runFor(Duration.ofSeconds(70));

    assertThat(violations).isEmpty();
    users.values().forEach(this::checkFinalState);
    for (MirrorView view : mirrorViews) {
      assertThat(view.entries())
          .as("%s", view)
          .isEqualTo(getEntries(view.prefix(), view.sequence()));
    }
    assertThat(fleet.get(FIRST, "count-connections").body()).isEqualTo("" + users.size());
  }

  private void runRandomStep(User user) {
    LibraryClient client = user.client;
    int choice = world.getRandom().nextInt(100);
    if (drainsNodes && choice < 10 && fleet.fleet.getReadyNodes().size() == 3) {
      SimulatedNode node = world.drawElement(fleet.fleet.getReadyNodes());
      node.shutDown(() -> world.schedule(world.drawNanos(100, 5000), node::start));
    } else if (choice < 35) {
      writeKeys();
    } else if (choice < 45) {
      fleet.post(FIRST, "put scope/%s %s".formatted(client.name, world.drawElement(SCOPES)));
    } else if (choice < 50) {
      client.getSession().send(toBytes("scope " + world.drawElement(SCOPES)), _ -> {});
    } else if (choice < 65) {
      user.appendToLog();
    } else if (choice < 77) {
      client.listOpenLinks().forEach(link -> link.stall(world.drawNanos(500, 1500)));
      user.appendToLog();
    } else if (choice < 83) {
      client.listOpenLinks().forEach(LibraryClient.FaultyLink::makeHalfOpen);
      user.appendToLog();
    } else if (choice < 94) {
      client.listOpenLinks().stream()
          .findFirst()
          .ifPresent(LibraryClient.FaultyLink::resetAtClient);
    } else if (choice < 97) {
      client.goOffline(
          world.drawNanos(1000, 30_000), Duration.ofHours(world.drawChance(0.5) ? 13 : 0));
      user.appendToLog();
    } else if (fleet.fleet.getReadyNodes().size() == 3) {
      SimulatedNode node = world.drawElement(fleet.fleet.getReadyNodes());
      node.kill();
      world.schedule(world.drawNanos(100, 5000), node::start);
    }
  }

  /** Only this method writes subscribed keys, so it knows their state at every sequence. */
  private void writeKeys() {
    var state = new HashMap<>(statesBySequence.lastEntry().getValue());
    String command;
    if (world.drawChance(0.1)) {
      String prefix = world.drawElement(PREFIXES);
      state.keySet().removeIf(key -> key.startsWith(prefix));
      command = "delete-prefix " + prefix;
    } else {
      String key = world.drawElement(KEYS);
      String suffix = statesBySequence.size() + ",";
      state.merge(key, suffix, String::concat);
      command = "append %s %s".formatted(key, suffix);
    }
    ObjectFleet.Answer answer = fleet.post(FIRST, command);
    assertThat(answer.status()).isEqualTo(200);
    statesBySequence.put(answer.position().sequence(), state);
  }

  private void checkFinalState(User user) {
    assertThat(user.client.getSession().getPendingCallCount()).isZero();
    assertThat(user.presentIds).hasSize(users.size());

    String log = fleet.get(FIRST, "read log/" + user.client.name).body();
    assertThat(log.split(",", -1))
        .doesNotHaveDuplicates()
        .filteredOn(text -> !text.isEmpty() && !user.unknownWrites.contains(text))
        .containsExactlyElementsOf(user.confirmedWrites);

    var results = new ArrayList<CallResult>();
    user.client.getSession().query(toBytes("describe-connection"), results::add);
    fleet.waitUntil("the query is answered", () -> !results.isEmpty());
    String scope = toText(((CallResult.Success) results.getFirst()).reply()).replace("[]", "");
    for (String prefix : scope.split(",", -1)) {
      assertThat(user.readMirror(prefix).entries()).isEqualTo(getEntries(prefix, Long.MAX_VALUE));
    }
  }

  private Map<String, String> getEntries(String prefix, long sequence) {
    var entries = new TreeMap<>(statesBySequence.floorEntry(sequence).getValue());
    entries.keySet().removeIf(key -> !key.startsWith(prefix));
    return entries;
  }
}
