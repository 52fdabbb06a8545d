package dev.tenure.yjs;

import dev.tenure.api.Codec;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;
import dev.tenure.api.RefusedException;
import dev.tenure.api.StorageView;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;

/**
 * Serves one Yjs document to {@code y-websocket} clients over plain WebSockets.
 *
 * <p>Every update that adds something is stored as it arrived. A client that reconnects is sent the
 * document's state vector, so it uploads only what is missing. Awareness is not stored: each
 * connection's latest state is its attachment.
 */
@ObjectType("yjs")
public final class YjsDocument implements DurableObject {
  private static final String UPDATE_PREFIX = "update/";

  private static final String LOADING_TAG = "loading";
  private static final int PAGE_BYTES = 2 << 20;
  private static final int SYNC_MESSAGE = 0;
  private static final int AWARENESS_MESSAGE = 1;
  private static final int QUERY_AWARENESS_MESSAGE = 3;

  private static final int STATE_VECTOR_STEP = 0;
  private static final int MISSING_UPDATES_STEP = 1;
  private static final int UPDATE_STEP = 2;

  private final ObjectContext context;
  private final DocumentIndex index = new DocumentIndex();

  /** By connection id, how far the document has been sent to each client that is loading it. */
  private final Map<Long, Map<Long, Long>> sentClocks = new HashMap<>();

  public YjsDocument(ObjectContext context) {
    this.context = context;
  }

  @Override
  public void onActivate() {
    for (StorageView.Entry entry : context.getStorage().list(UPDATE_PREFIX)) {
      index.add(Update.decode(entry.value()));
    }
  }

  @Override
  public void onOpen(Connection connection) {
    if (!connection.isPlain()) {
      throw new RefusedException("unsupported", "connect with y-websocket, not with tenure.v1");
    }
    connection.send(encodeSync(STATE_VECTOR_STEP, index.encodeStateVector()));
    sendAwareness(connection);
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    var decoder = new Decoder(message.payload());
    int type = decoder.readByte();
    switch (type) {
      case SYNC_MESSAGE -> handleSync(connection, decoder.readByte(), decoder.readBytes());
      case AWARENESS_MESSAGE -> handleAwareness(connection, new Decoder(decoder.readBytes()));
      case QUERY_AWARENESS_MESSAGE -> sendAwareness(connection);
      default -> throw Decoder.createMalformedException("unknown message type " + type);
    }
  }

  @Override
  public void onClose(Connection connection) {
    sentClocks.remove(connection.getId());
    if (connection.getAttachment().length > 0) {
      var entry = new Decoder(connection.getAttachment());
      byte[] removal =
          encodeAwarenessEntry(entry.readVarint(), entry.readVarint(), Codec.STRING.encode("null"));
      context.broadcast(encodeAwareness(removal));
    }
  }

  private void handleSync(Connection connection, int step, byte[] body) {
    switch (step) {
      case STATE_VECTOR_STEP -> sendPage(connection, DocumentIndex.decodeStateVector(body));
      case MISSING_UPDATES_STEP, UPDATE_STEP -> {
        // If the put throws, the host discards this instance, and the index with it.
        if (index.add(Update.decode(body))) {
          String key = UPDATE_PREFIX + "%012d".formatted(context.getStorage().getKeyCount());
          context.getStorage().put(key, body);
          context.broadcastExcept(connection, encodeSync(UPDATE_STEP, body));
        }
        if (step == MISSING_UPDATES_STEP && connection.getTags().contains(LOADING_TAG)) {
          // An instance that has lost the clocks starts again; a client ignores what it has.
          sendPage(connection, sentClocks.getOrDefault(connection.getId(), new HashMap<>()));
        }
      }
      default -> throw Decoder.createMalformedException("unknown sync step " + step);
    }
  }

  /**
   * Sends the next part of the document. A client answers every state vector, so one after each
   * page paces the transfer, and the client is never dropped as a slow reader.
   */
  private void sendPage(Connection connection, Map<Long, Long> clocks) {
    DocumentIndex.Page page = index.takeMissingUpdates(clocks, PAGE_BYTES);
    for (Iterator<Update> updates = page.updates().iterator(); updates.hasNext(); ) {
      byte[] update = updates.next().encode();
      // The client reports "synced" on MISSING_UPDATES_STEP, so that goes last.
      boolean isLast = page.isLast() && !updates.hasNext();
      connection.send(encodeSync(isLast ? MISSING_UPDATES_STEP : UPDATE_STEP, update));
    }
    if (page.isLast()) {
      sentClocks.remove(connection.getId());
      connection.removeTag(LOADING_TAG);
    } else {
      sentClocks.put(connection.getId(), clocks);
      connection.addTag(LOADING_TAG);
      connection.send(encodeSync(STATE_VECTOR_STEP, index.encodeStateVector()));
    }
  }

  /** Relays the sender's own state. Clients also repeat the states of others, which is ignored. */
  private void handleAwareness(Connection connection, Decoder update) {
    for (long entryCount = update.readVarint(); entryCount > 0; entryCount--) {
      long client = update.readVarint();
      byte[] entry = encodeAwarenessEntry(client, update.readVarint(), update.readBytes());
      if (isOwnClientId(connection, client)) {
        connection.setAttachment(entry);
        // The sender gets it too: y-websocket reconnects after 30 s without a message.
        context.broadcast(encodeAwareness(entry));
      }
    }
  }

  /** A connection owns the first client id that it announces. */
  private static boolean isOwnClientId(Connection connection, long client) {
    byte[] attachment = connection.getAttachment();
    return attachment.length == 0 || new Decoder(attachment).readVarint() == client;
  }

  private void sendAwareness(Connection receiver) {
    for (Connection connection : context.getConnections()) {
      if (connection.getAttachment().length > 0) {
        receiver.send(encodeAwareness(connection.getAttachment()));
      }
    }
  }

  private static byte[] encodeSync(int step, byte[] body) {
    return new Encoder().writeVarint(SYNC_MESSAGE).writeVarint(step).writeBytes(body).toByteArray();
  }

  private static byte[] encodeAwarenessEntry(long client, long clock, byte[] stateJson) {
    return new Encoder().writeVarint(client).writeVarint(clock).writeBytes(stateJson).toByteArray();
  }

  private static byte[] encodeAwareness(byte[] entry) {
    byte[] update = new Encoder().writeVarint(1).writeRaw(entry).toByteArray();
    return new Encoder().writeVarint(AWARENESS_MESSAGE).writeBytes(update).toByteArray();
  }
}
