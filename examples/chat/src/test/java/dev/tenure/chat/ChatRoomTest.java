package dev.tenure.chat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.Codec;
import dev.tenure.testkit.TestConnection;
import dev.tenure.testkit.TestHost;
import dev.tenure.testkit.TestObject;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ChatRoomTest {
  private final TestHost host = TestHost.start(ChatRoom.class);
  private final TestObject room = host.getObject("chat", "lobby");
  private final TestConnection author = room.connect("?name=author");

  @Test
  void showsPostsInOrderAndPresenceAcrossAFailover() {
    TestConnection reader = room.connect("?name=reader");
    author.send("first");
    room.forceFailover();
    author.send("second");

    assertThat(reader.readMirror("post/").values())
        .map(Codec.STRING::decode)
        .satisfiesExactly(
            post -> assertThat(post).contains("\"author\":\"author\"", "\"text\":\"first\""),
            post -> assertThat(post).contains("\"author\":\"author\"", "\"text\":\"second\""));
    author.close();
    assertThat(reader.readPresence()).map(Codec.STRING::decode).containsExactly("reader");
  }

  @Test
  void removesEachPostAfterItsLifetime() {
    author.send("old");
    host.advanceTime(Duration.ofMinutes(10));
    author.send("new");

    host.skipTime(ChatRoom.POST_LIFETIME.minusMinutes(5));
    assertThat(author.readMirror("post/").values())
        .map(Codec.STRING::decode)
        .singleElement()
        .asString()
        .contains("new");
    host.advanceTime(Duration.ofMinutes(10));
    assertThat(author.readMirror("post/")).isEmpty();
  }

  @Test
  void refusesABlankPost() {
    assertThatThrownBy(() -> author.send(" ")).hasMessageContaining("invalid_post");
  }
}
