package dev.tenure.e2e.gateway;

import dev.tenure.api.AccessRequest;
import dev.tenure.api.AccessRule;
import dev.tenure.api.Codec;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Storage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Object types that show what reaches an object through the gateway. */
public final class EchoApplication {
  private EchoApplication() {}

  static Path writeJar(Path directory) throws IOException {
    return writeJar(directory, EchoApplication.class.getNestMembers());
  }

  static Path writeJar(Path directory, Class<?>... classes) throws IOException {
    Path jarPath = directory.resolve("echo.jar");
    try (var jar = new ZipOutputStream(Files.newOutputStream(jarPath))) {
      for (Class<?> member : classes) {
        String entryName = member.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new ZipEntry(entryName));
        try (InputStream classFile = member.getResourceAsStream("/" + entryName)) {
          classFile.transferTo(jar);
        }
      }
    }
    return jarPath;
  }

  /** Counts and echoes messages. A Query answers with the principal's claims. */
  @ObjectType("echo")
  public static class Echo implements DurableObject {
    private final Storage storage;

    public Echo(ObjectContext context) {
      storage = context.getStorage();
    }

    @Override
    public void onOpen(Connection connection) {
      if (!connection.isPlain()) {
        connection.subscribe("value");
      }
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      long count = storage.get("count", Codec.LONG).orElse(0L) + 1;
      storage.put("count", count, Codec.LONG);
      if (!connection.isPlain()) {
        storage.put("value", message.payload());
        message.reply(Codec.LONG.encode(count));
      } else if (!message.isText()) {
        connection.send(message.payload());
      } else if (message.getText().equals("close")) {
        connection.close(4000, "as requested");
      } else {
        connection.sendText(message.getText());
      }
    }

    @Override
    public byte[] onQuery(Connection connection, byte[] payload) {
      return Codec.STRING.encode(connection.getPrincipal().claims().toString());
    }

    @Override
    public Response onRequest(Request request) {
      if (request.path().equals("/padding")) {
        storage.put("padding", new byte[100_000]);
      }
      return request.method().equals("GET")
          ? Response.text(200, storage.get("count", Codec.LONG).orElse(0L).toString())
          : Response.bytes(200, request.body()).withHeader("content-length", "1");
    }
  }

  @ObjectType(value = "guarded", access = TokenRule.class)
  public static final class Guarded extends Echo {
    public Guarded(ObjectContext context) {
      super(context);
    }
  }

  /** Admits tokens of the form {@code NAME:LIFETIME_MILLIS}. */
  public static final class TokenRule implements AccessRule {
    @Override
    public Decision authorize(AccessRequest request) {
      String token = request.token();
      if (token.equals("block")) {
        new Semaphore(0).acquireUninterruptibly();
      }
      if (token.isEmpty()) {
        return AccessRule.denyUnauthenticated("no token");
      }
      if (token.equals("banned")) {
        return AccessRule.denyForbidden("banned");
      }
      if (token.equals("no-reason")) {
        return AccessRule.denyUnauthenticated(null);
      }
      if (token.equals("outage")) {
        throw new RefusedException(503, "directory_down", "the directory does not answer");
      }
      String[] parts = token.split(":", 2);
      return AccessRule.allow(
          Principal.named(parts[0])
              .withClaim("token", token)
              .withExpiry(request.time().plusMillis(Long.parseLong(parts[1]))));
    }
  }
}
