package dev.tenure.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Bounds the strongly connected components of the top-level classes of the core and the node. */
class ClassCycleTest {
  private static final int MAX_CYCLE_SIZE = 10;

  @Test
  void hasNoLargeCycleOfClasses() {
    var graph = new HashMap<String, Set<String>>();
    for (JavaClass origin :
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.tenure.core", "dev.tenure.node")) {
      Set<String> targets = graph.computeIfAbsent(getTopLevelName(origin), _ -> new HashSet<>());
      origin
          .getDirectDependenciesFromSelf()
          .forEach(dependency -> targets.add(getTopLevelName(dependency.getTargetClass())));
    }

    assertThat(graph)
        .containsKeys("dev.tenure.core.CoreNode", "dev.tenure.node.gateway.GatewayContext");
    assertThat(findCycles(graph, MAX_CYCLE_SIZE + 1)).isEmpty();
  }

  @Test
  void findsTheClassesOfACycleButNotTheirNeighbours() {
    var graph = Map.of("a", Set.of("b"), "b", Set.of("c"), "c", Set.of("d", "e"), "d", Set.of("b"));

    assertThat(findCycles(graph, 2)).containsExactly(Set.of("b", "c", "d"));
  }

  private static Set<Set<String>> findCycles(Map<String, Set<String>> graph, int minSize) {
    var reachable = new HashMap<String, Set<String>>();
    graph.keySet().forEach(name -> reachable.put(name, findReachable(graph, name)));
    return graph.keySet().stream()
        .<Set<String>>map(
            name ->
                reachable.get(name).stream()
                    .filter(other -> reachable.getOrDefault(other, Set.of()).contains(name))
                    .collect(Collectors.toCollection(TreeSet::new)))
        .filter(cycle -> cycle.size() >= minSize)
        .collect(Collectors.toSet());
  }

  private static Set<String> findReachable(Map<String, Set<String>> graph, String start) {
    var reached = new HashSet<String>();
    var pending = new ArrayDeque<>(List.of(start));
    while (!pending.isEmpty()) {
      graph.getOrDefault(pending.remove(), Set.of()).stream()
          .filter(reached::add)
          .forEach(pending::add);
    }
    return reached;
  }

  private static String getTopLevelName(JavaClass javaClass) {
    return javaClass.getBaseComponentType().getName().replaceFirst("[$].*", "");
  }
}
