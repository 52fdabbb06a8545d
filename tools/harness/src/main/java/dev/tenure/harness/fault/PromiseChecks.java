package dev.tenure.harness.fault;

import dev.tenure.harness.BoardMessages;
import dev.tenure.harness.check.Event;
import dev.tenure.harness.check.HistoryChecker;
import dev.tenure.harness.check.Violation;
import dev.tenure.harness.check.Violation.Promise;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Collects the violations of one scenario: first from the clients' record and the live boards, then
 * from the bucket alone.
 *
 * <p>Thread: the scenario's.
 */
final class PromiseChecks {
  private final LocalCluster cluster;
  private final Path directory;
  private final List<Violation> violations = new ArrayList<>();
  private final Map<String, Map<String, String>> finalStates = new TreeMap<>();
  private boolean lossAllowed;

  PromiseChecks(LocalCluster cluster, Path directory) {
    this.cluster = cluster;
    this.directory = directory;
  }

  /** Declares that the scenario exceeds the fault budget. A loss must still not be silent. */
  void allowLoss() {
    lossAllowed = true;
  }

  void add(Violation violation) {
    violations.add(violation);
  }

  List<Violation> getViolations() {
    return violations;
  }

  JsonNode listLosses() {
    return cluster.runBucketCommand("losses", "--json").requireSuccess().parseJson();
  }

  /** Checks a finished workload, and saves the record of each board that has a violation. */
  void checkRound(RecordedWorkload workload) {
    Map<String, Map<String, String>> states = workload.readFinalStates();
    JsonNode losses = listLosses();
    if (!losses.isEmpty() && !lossAllowed) {
      add(new Violation(Promise.P1_DURABLE, "a loss was declared within the budget: " + losses));
    }
    for (BoardRecord board : workload.getBoards()) {
      String name = board.getId().name();
      var checker = new HistoryChecker(name, board.getEvents(), !losses.isEmpty());
      int countBefore = violations.size();
      violations.addAll(checker.checkClients());
      violations.addAll(checker.checkFinalState(states.getOrDefault(name, Map.of())));
      if (violations.size() > countBefore) {
        saveRecord(board);
      }
    }
    finalStates.putAll(states);
  }

  /** Kills all nodes, wipes their disks, and expects every checked state in the bucket. */
  void checkRestore() {
    cluster.waitUntilUploaded();
    cluster.killAllNodes();
    cluster.getNodes().forEach(LocalNode::wipeDisk);
    CommandResult verification = cluster.runBucketCommand("verify");
    if (verification.exitCode() != 0) {
      add(new Violation(Promise.P5_RESTORABLE, "verify failed: " + verification));
    }
    Map<String, Map<String, String>> restored = exportCheckedBoards();
    finalStates.forEach(
        (name, expected) ->
            HistoryChecker.findDifference(expected, restored.getOrDefault(name, Map.of()))
                .ifPresent(text -> add(new Violation(Promise.P5_RESTORABLE, name + ": " + text))));
  }

  /** A node that finds a violated invariant logs it and stops, which a later restart would hide. */
  void checkLogs() {
    for (LocalNode node : cluster.getNodes()) {
      node.readLog()
          .lines()
          .filter(line -> line.contains("InvariantViolation") || line.contains("OutOfMemoryError"))
          .findFirst()
          .ifPresent(line -> add(new Violation(Promise.LIVENESS, node + " logged: " + line)));
    }
  }

  private Map<String, Map<String, String>> exportCheckedBoards() {
    var arguments = new ArrayList<>(List.of("export", "--allow-incomplete"));
    finalStates.keySet().forEach(name -> arguments.add(BoardMessages.TYPE + "/" + name));
    CommandResult export = cluster.runBucketCommand(arguments.toArray(String[]::new));
    if (export.exitCode() != 0) {
      add(new Violation(Promise.P5_RESTORABLE, "export failed: " + export.errorOutput()));
    }
    var boards = new TreeMap<String, Map<String, String>>();
    for (String line : export.output().lines().toList()) {
      JsonNode board = JsonMapper.shared().readTree(line);
      var entries = new TreeMap<String, String>();
      for (JsonNode entry : board.required("entries")) {
        String value = new String(entry.required("base64").binaryValue(), StandardCharsets.UTF_8);
        entries.put(entry.required("key").asString(), value);
      }
      boards.put(board.required("name").asString(), entries);
    }
    return boards;
  }

  void saveRecord(BoardRecord board) {
    try {
      Files.write(
          directory.resolve(board.getId().name() + ".record"),
          board.getEvents().stream().map(Event::toString).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
