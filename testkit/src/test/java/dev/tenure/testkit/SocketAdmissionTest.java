package dev.tenure.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tenure.api.Codec;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.ObjectType;
import dev.tenure.api.RefusedException;
import org.junit.jupiter.api.Test;

/** {@code connect} waits for a deferred admission. */
class SocketAdmissionTest {
  @ObjectType(value = "board", access = CallFailureTest.Rule.class)
  record Board(ObjectContext context) implements DurableObject {
    @Override
    public void onOpen(Connection connection) {
      context
          .call(new ObjectId("board", "team"), Codec.STRING.encode(connection.getRequest().query()))
          .admitWith(
              connection::send,
              failure -> new RefusedException(403, failure.code(), failure.message()));
    }

    @Override
    public byte[] onCall(ObjectId caller, byte[] user) {
      if (!Codec.STRING.decode(user).equals("member")) {
        throw new RefusedException("not_a_member", "the team lacks this user");
      }
      return Codec.STRING.encode("editor");
    }
  }

  private final TestObject board = TestHost.start(Board.class).getObject("board", "a");

  @Test
  void returnsTheConnectionAfterItsAdmission() {
    assertThat(board.connect("/?member").takeMessages())
        .containsExactly(Codec.STRING.encode("editor"));
  }

  @Test
  void throwsTheRefusalOfAFailedCall() {
    assertThatExceptionOfType(CallFailedException.class)
        .isThrownBy(() -> board.connect("/?outsider"))
        .withMessageContaining("the team lacks this user");
  }
}
