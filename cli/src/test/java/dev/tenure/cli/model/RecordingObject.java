package dev.tenure.cli.model;

import dev.tenure.api.AccessRule;
import dev.tenure.api.Alarm;
import dev.tenure.api.Codec;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.TaskResult;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.port.World;

/**
 * The application under test. Each handler tells the model of its run, and appends that run's
 * marker under the id of its work, so a state shows what was applied and how often.
 */
final class RecordingObject implements DurableObject {
  static final String TYPE = "test";

  private final ObjectContext context;
  private final ReferenceModel model;

  private RecordingObject(ObjectContext context, ReferenceModel model) {
    this.context = context;
    this.model = model;
  }

  static ObjectDefinition createDefinition(ReferenceModel model, int schemaVersion) {
    return new ObjectDefinition(
        TYPE,
        schemaVersion,
        context -> new RecordingObject(context, model),
        new AccessRule.Public(),
        task -> task.payload());
  }

  /** The body of a POST is {@code WORK_ID KIND TARGET_NAME ALARM_DELAY_MILLIS}. */
  @Override
  public Response onRequest(Request request) {
    if (request.method().equals("GET")) {
      return Response.text(200, readValues());
    }
    String[] words = Codec.STRING.decode(request.body()).split(" ", -1);
    Write write = storeMarker(words[0], Write.Kind.valueOf(words[1]), new ObjectId(TYPE, words[2]));
    byte[] followUp = Codec.STRING.encode(write.getFollowUpId());
    switch (write.kind()) {
      case PLAIN -> {}
      case OVERWRITE -> context.getStorage().put("secret", Codec.STRING.encode(write.getSecret()));
      case SEND -> context.send(write.target(), followUp);
      case ALARM ->
          context.setAlarm(
              write.getFollowUpId(), context.getTime().plusMillis(Long.parseLong(words[3])));
      case TASK -> context.startTask(write.getFollowUpId(), followUp);
      case PURGE -> context.getHistory().purge();
      case DELETE -> context.deleteObject();
    }
    // The host stores this answer, so an erasure must reach that copy of the secret too.
    return Response.text(200, write.getSecret());
  }

  @Override
  public void onDelivery(ObjectId sender, byte[] payload) {
    String workId = Codec.STRING.decode(payload);
    Write cause = model.getCause(workId);
    if (cause.id() % 4 == 0
        && context.getTime().toEpochMilli()
            < World.START_WALL_MILLIS + cause.timeNanos() / 1_000_000 + 3000) {
      throw new IllegalStateException("this message stays in its outbox for 3 s");
    }
    storeMarker(workId, Write.Kind.PLAIN, null);
  }

  @Override
  public void onAlarm(Alarm alarm) {
    storeMarker(alarm.name(), Write.Kind.PLAIN, null);
  }

  @Override
  public void onTaskResult(TaskResult result) {
    storeMarker(result.task().name(), Write.Kind.PLAIN, null);
  }

  @Override
  public void onDelete() {
    // Each object of a name starts at the same position.
    Position position = context.getPosition();
    storeMarker(
        Write.OPERATOR_DELETION_PREFIX + (position.sequence() == 0 ? context.getTime() : position),
        Write.Kind.DELETE,
        null);
  }

  private Write storeMarker(String workId, Write.Kind kind, ObjectId target) {
    Write write = model.recordWrite(context.getId(), workId, kind, target, readValues());
    context.getStorage().append(workId, Codec.STRING.encode(write.getMarker()));
    return write;
  }

  private String readValues() {
    var values = new StringBuilder();
    context
        .getStorage()
        .list("")
        .forEach(entry -> values.append(Codec.STRING.decode(entry.value())));
    return values.toString();
  }
}
