package dev.tenure.whiteboard;

import dev.tenure.api.Codec;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.Environment;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Storage;
import dev.tenure.api.StorageView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A shared board: opaque shapes under {@code shape/ID}, and counters under {@code counter/ID}. The
 * host provides confirmation, fan-out, cursors and history, so the board keeps no state in fields.
 */
@ObjectType(value = "board", access = BoardAccess.class)
public final class Board implements DurableObject {
  private static final String SHAPE_PREFIX = "shape/";
  private static final String COUNTER_PREFIX = "counter/";
  private static final int MAX_DISPLAY_NAME_LENGTH = 64;

  private final ObjectContext context;
  private final Storage storage;

  public Board(ObjectContext context) {
    this.context = context;
    this.storage = context.getStorage();
  }

  @Override
  public void onOpen(Connection connection) {
    if (connection.isPlain()) {
      throw new RefusedException("unsupported", "a board needs the subprotocol tenure.v1");
    }
    Request request = connection.getRequest();
    if (!request.getQueryParameter("subscribe").orElse("true").equals("false")) {
      connection.subscribe(SHAPE_PREFIX);
      connection.subscribe(COUNTER_PREFIX);
    }
    request.getQueryParameter("displayName").ifPresent(name -> announce(connection, name));
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    BoardAccess.requireEditor(connection.getPrincipal());
    Command.decodeEach(message.payload(), command -> applyWrite(command, message));
  }

  private void applyWrite(Command command, Message message) {
    switch (command.operation()) {
      case Command.PUT_SHAPE -> storage.put(SHAPE_PREFIX + command.id(), command.body());
      case Command.APPEND_TO_SHAPE -> storage.append(SHAPE_PREFIX + command.id(), command.body());
      case Command.EXTEND_SHAPE -> extendShape(SHAPE_PREFIX + command.id(), command.body());
      case Command.REPLACE_MISSING_SHAPE -> replaceMissingShape(command);
      case Command.DELETE_SHAPE -> storage.delete(SHAPE_PREFIX + command.id());
      case Command.INCREMENT_COUNTER ->
          message.reply(Codec.LONG.encode(incrementCounter(command.id())));
      default -> throw command.createUnsupportedException("a write");
    }
  }

  @Override
  public byte[] onQuery(Connection connection, byte[] payload) {
    Command command = Command.decode(payload);
    return switch (command.operation()) {
      case Command.GET_SHAPE ->
          storage.get(SHAPE_PREFIX + command.id()).map(Board::prependFoundFlag).orElse(new byte[1]);
      case Command.GET_COUNTER -> Codec.LONG.encode(readCounter(command.id()));
      default -> throw command.createUnsupportedException("a query");
    };
  }

  @Override
  public Response onRequest(Request request) {
    if (!isRead(request)) {
      BoardAccess.requireEditor(context.getPrincipal());
    }
    List<String> segments = request.getPathSegments();
    if (segments.equals(List.of("shapes"))) {
      return handleShapeListRequest(request);
    }
    if (segments.equals(List.of("nodes"))) {
      return listNodeUrls();
    }
    boolean hasId = segments.size() == 2 && !segments.get(1).isEmpty();
    return switch (hasId ? segments.get(0) : "") {
      case "shapes" -> handleShapeRequest(request, SHAPE_PREFIX + segments.get(1));
      case "counters" -> handleCounterRequest(request, segments.get(1));
      default -> Response.text(404, "A board serves /shapes, /shapes/ID and /counters/ID.");
    };
  }

  /** An append to an erased stroke would store its last points as a shape that nobody sees. */
  private void extendShape(String key, byte[] suffix) {
    if (!storage.containsKey(key)) {
      throw new RefusedException(404, "not_found", "the shape has been erased");
    }
    storage.append(key, suffix);
  }

  private void replaceMissingShape(Command command) {
    Command put = Command.decode(command.body());
    if (put.operation() != Command.PUT_SHAPE) {
      throw put.createUnsupportedException("a put");
    }
    if (!storage.containsKey(SHAPE_PREFIX + command.id())) {
      storage.put(SHAPE_PREFIX + put.id(), put.body());
    }
  }

  private Response handleShapeRequest(Request request, String key) {
    return switch (request.method()) {
      case "GET", "HEAD" ->
          storage
              .get(key)
              .map(body -> Response.bytes(200, body))
              .orElseGet(() -> Response.text(404, "The board has no such shape."));
      case "PUT" -> {
        storage.put(key, request.body());
        yield Response.noContent();
      }
      case "DELETE" -> {
        storage.delete(key);
        yield Response.noContent();
      }
      default -> refuseMethod("GET, HEAD, PUT, DELETE");
    };
  }

  private Response handleCounterRequest(Request request, String id) {
    return switch (request.method()) {
      case "GET", "HEAD" -> Response.text(200, Long.toString(readCounter(id)));
      case "POST" -> Response.text(200, Long.toString(incrementCounter(id)));
      default -> refuseMethod("GET, HEAD, POST");
    };
  }

  /** Lists the current shapes, or with {@code ?at=SEQUENCE} those just after that write. */
  private Response handleShapeListRequest(Request request) {
    if (!isRead(request)) {
      return refuseMethod("GET, HEAD");
    }
    String sequence = request.getQueryParameter("at").orElse(null);
    if (sequence == null) {
      return listShapes(storage);
    }
    if (!sequence.matches("[0-9]{1,18}")) {
      throw new RefusedException("bad_request", "the parameter 'at' must be a sequence number");
    }
    return context
        .getHistory()
        .readStateAtSequence(Long.parseLong(sequence))
        .respondWith(state -> listShapes(state.storage()));
  }

  private Response listShapes(StorageView view) {
    var shapes = new LinkedHashMap<String, byte[]>();
    for (StorageView.Entry entry : view.list(SHAPE_PREFIX)) {
      shapes.put(entry.key().substring(SHAPE_PREFIX.length()), entry.value());
    }
    // The JSON codec writes byte arrays in base64.
    return Response.json(200, context.getEnvironment().getJsonCodec(Map.class).encode(shapes));
  }

  /** Lists the URLs that the page may use when its own node fails. */
  private Response listNodeUrls() {
    Environment environment = context.getEnvironment();
    String[] urls =
        environment
            .getSetting("tenure.node-urls")
            .map(list -> list.split(","))
            .orElse(new String[0]);
    return Response.json(200, environment.getJsonCodec(String[].class).encode(urls));
  }

  private long readCounter(String id) {
    return storage.get(COUNTER_PREFIX + id, Codec.LONG).orElse(0L);
  }

  private long incrementCounter(String id) {
    long value = readCounter(id) + 1;
    storage.put(COUNTER_PREFIX + id, value, Codec.LONG);
    return value;
  }

  private static boolean isRead(Request request) {
    return request.method().equals("GET") || request.method().equals("HEAD");
  }

  private static void announce(Connection connection, String displayName) {
    if (displayName.length() > MAX_DISPLAY_NAME_LENGTH) {
      throw new RefusedException(
          "bad_request",
          "displayName has %d characters; the limit is %d"
              .formatted(displayName.length(), MAX_DISPLAY_NAME_LENGTH));
    }
    connection.setPresence(Codec.STRING.encode(displayName));
  }

  private static byte[] prependFoundFlag(byte[] body) {
    byte[] reply = new byte[body.length + 1];
    reply[0] = 1;
    System.arraycopy(body, 0, reply, 1, body.length);
    return reply;
  }

  private static Response refuseMethod(String allowedMethods) {
    return Response.text(405, "Allowed methods: " + allowedMethods)
        .withHeader("allow", allowedMethods);
  }
}
