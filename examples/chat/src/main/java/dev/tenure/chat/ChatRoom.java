package dev.tenure.chat;

import dev.tenure.api.Alarm;
import dev.tenure.api.Codec;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;
import dev.tenure.api.RefusedException;
import dev.tenure.api.StorageView;
import java.time.Duration;
import java.time.Instant;

/** A chat room. Clients mirror {@code post/}, and an alarm removes each post after a day. */
@ObjectType("chat")
public final class ChatRoom implements DurableObject {
  /** The JSON value under {@code post/NUMBER}. */
  public record Post(String author, String text, long timeMillis) {}

  static final Duration POST_LIFETIME = Duration.ofDays(1);
  private static final String POST_PREFIX = "post/";
  private static final String EXPIRY_ALARM = "expire-posts";
  private static final int MAX_TEXT_LENGTH = 2000;

  private final ObjectContext context;
  private final Codec<Post> postCodec;

  public ChatRoom(ObjectContext context) {
    this.context = context;
    this.postCodec = context.getEnvironment().getJsonCodec(Post.class);
  }

  @Override
  public void onOpen(Connection connection) {
    byte[] author =
        Codec.STRING.encode(connection.getRequest().getQueryParameter("name").orElse("guest"));
    connection.setAttachment(author);
    connection.setPresence(author);
    connection.subscribe(POST_PREFIX);
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    String text = message.getText();
    if (text.isBlank() || text.length() > MAX_TEXT_LENGTH) {
      throw new RefusedException(
          "invalid_post",
          "a post must have 1 to %d characters, and not only spaces".formatted(MAX_TEXT_LENGTH));
    }
    String author = Codec.STRING.decode(connection.getAttachment());
    Instant time = context.getTime();
    // Padding makes the order of the keys that of the writes.
    String key = POST_PREFIX + "%016d".formatted(context.getPosition().sequence());
    context.getStorage().put(key, new Post(author, text, time.toEpochMilli()), postCodec);
    if (context.getAlarm(EXPIRY_ALARM).isEmpty()) {
      context.setAlarm(EXPIRY_ALARM, time.plus(POST_LIFETIME));
    }
  }

  @Override
  public void onAlarm(Alarm alarm) {
    for (StorageView.Entry entry : context.getStorage().list(POST_PREFIX)) {
      Instant expiry =
          Instant.ofEpochMilli(postCodec.decode(entry.value()).timeMillis()).plus(POST_LIFETIME);
      if (expiry.isAfter(context.getTime())) {
        context.setAlarm(EXPIRY_ALARM, expiry);
        return;
      }
      context.getStorage().delete(entry.key());
    }
  }
}
