package dev.tenure.simulation.actor;

import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.World;
import dev.tenure.wire.ByteWriter;
import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
import org.slf4j.Logger;

/**
 * Measures the heap that one simulated node retains: everything that is reachable from its core,
 * its timers, its queued tasks and its requests to the bucket and the disks. The walk ends at the
 * simulation's own objects, which stand for the network, the bucket, the clients and the
 * application.
 */
final class HeapWalk {
  private static final int HEADER_BYTES = 8;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES = 8;
  private static final int PATH_LENGTH = 9;
  private static final long MAX_LOOP_BUFFER_BYTES = 4 << 20;
  private static final Set<String> LOOP_BUFFER_HOLDERS =
      Set.of("Journal", "OwnerLog", "Ownership", "ShardLog");
  private static final Map<Class<?>, Integer> PRIMITIVE_BYTES =
      Map.of(
          boolean.class,
          1,
          byte.class,
          1,
          char.class,
          2,
          short.class,
          2,
          int.class,
          4,
          float.class,
          4);

  private record Layout(List<Field> references, int byteCount) {}

  private record Visit(Object object, Visit holder) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return computeLayout(type);
        }
      };

  private final Set<Object> loops = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<Visit> visits = new ArrayList<>();
  private long byteCount;

  HeapWalk(World world, SimulatedNode node) {
    loops.add(node.getLoop());
    loops.addAll(node.getLoop().getShardLoops());
    addVisit(node.getCore(), null);
    FieldSupport fields = FieldSupport.extraction();
    for (Object event : fields.fieldValue("events", Iterable.class, world.getQueue())) {
      Object task = fields.fieldValue("task", Object.class, event);
      if (task != null && isTaskOfNode(task)) {
        addVisit(task, null);
      }
    }
    for (int index = 0; index < visits.size(); index++) {
      Visit visit = visits.get(index);
      byteCount += measureVisit(visit);
      streamReferences(visit.object()).forEach(target -> addVisit(target, visit));
    }
  }

  long getByteCount() {
    return byteCount;
  }

  /** Lists the chains of classes that hold the most memory. */
  String describeHolders() {
    var bytesByPath = new HashMap<String, Long>();
    visits.forEach(visit -> bytesByPath.merge(describePath(visit), measureVisit(visit), Long::sum));
    return bytesByPath.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(8)
        .map(entry -> "%n%12d %s".formatted(entry.getValue(), entry.getKey()))
        .collect(Collectors.joining());
  }

  private static String describePath(Visit visit) {
    return Stream.iterate(visit, step -> step != null, Visit::holder)
        .map(step -> step.object().getClass().getName())
        .filter(name -> name.startsWith("dev.tenure."))
        .map(name -> name.replaceFirst("/.*", "").replaceFirst(".*\\.", ""))
        .distinct()
        .limit(PATH_LENGTH)
        .collect(Collectors.joining(" < "));
  }

  /** An event's lambda captures its loop, or a port that refers to its loop. */
  private boolean isTaskOfNode(Object task) {
    return streamReferences(task)
        .flatMap(
            captured ->
                captured instanceof SimulatedProcess || !isSimulationObject(captured)
                    ? Stream.of(captured)
                    : streamReferences(captured))
        .anyMatch(loops::contains);
  }

  private void addVisit(Object object, Visit holder) {
    boolean isBoundary =
        (isSimulationObject(object) && !loops.contains(object))
            || isRequestInTransit(object)
            || object instanceof Class<?>
            || object instanceof Reference<?>
            || object instanceof Logger;
    if (!isBoundary && visited.add(object)) {
      visits.add(new Visit(object, holder));
    }
  }

  /** Whether {@code object} delivers a client's request, which the node has not read yet. */
  private static boolean isRequestInTransit(Object object) {
    return object.getClass().isHidden()
        && object.getClass().getNestHost().equals(SimulatedNode.class)
        && streamReferences(object).anyMatch(Invocation.Http.class::isInstance);
  }

  /** Lambdas, timers and disk operations only carry the node's callbacks and data. */
  private static boolean isSimulationObject(Object object) {
    Class<?> type = object.getClass();
    return type.getName().startsWith("dev.tenure.simulation.")
        && !type.isHidden()
        && !(object instanceof Runnable);
  }

  private static Stream<Object> streamReferences(Object object) {
    Stream<Object> targets =
        object instanceof Object[] elements
            ? Stream.of(elements)
            : LAYOUTS.get(object.getClass()).references().stream()
                .map(field -> readField(field, object));
    return targets.filter(target -> target != null);
  }

  private static Object readField(Field field, Object object) {
    try {
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }

  /** Each loop has a few encoding buffers, which it shrinks to a fixed size after each use. */
  private static long measureVisit(Visit visit) {
    Visit writer = visit.holder();
    boolean isLoopBuffer =
        writer != null
            && writer.object() instanceof ByteWriter
            && LOOP_BUFFER_HOLDERS.contains(writer.holder().object().getClass().getSimpleName());
    return Math.max(0, measureObject(visit.object()) - (isLoopBuffer ? MAX_LOOP_BUFFER_BYTES : 0));
  }

  private static long measureObject(Object object) {
    Class<?> elementType = object.getClass().getComponentType();
    return elementType == null
        ? LAYOUTS.get(object.getClass()).byteCount()
        : ARRAY_HEADER_BYTES + (long) Array.getLength(object) * getValueBytes(elementType);
  }

  private static int getValueBytes(Class<?> type) {
    return PRIMITIVE_BYTES.getOrDefault(type, REFERENCE_BYTES);
  }

  /** The module's pom.xml opens the JDK's collections. Its other classes hold no payloads. */
  private static Layout computeLayout(Class<?> type) {
    var references = new ArrayDeque<Field>();
    int objectBytes = HEADER_BYTES;
    for (Class<?> current = type; current != null; current = current.getSuperclass()) {
      for (Field field : current.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          objectBytes += getValueBytes(field.getType());
          if (!field.getType().isPrimitive() && field.trySetAccessible()) {
            references.add(field);
          }
        }
      }
    }
    return new Layout(List.copyOf(references), objectBytes);
  }
}
