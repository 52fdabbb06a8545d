package dev.tenure.e2e.backup;

import dev.tenure.api.Codec;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Request;
import dev.tenure.api.Response;

/**
 * Passes coins to other accounts. Each transfer also writes padding, so that the history gets
 * chunks and snapshots.
 */
@ObjectType("account")
public final class Account implements DurableObject {
  private final ObjectContext context;

  public Account(ObjectContext context) {
    this.context = context;
  }

  /** A POST names the account that gets a coin. The answer is the balance. */
  @Override
  public Response onRequest(Request request) {
    if (request.method().equals("POST")) {
      String receiver = Codec.STRING.decode(request.body());
      addToCounter("balance", -1);
      addToCounter("sent/" + receiver, 1);
      context.getStorage().put("padding", new byte[20_000]);
      context.send(new ObjectId("account", receiver), new byte[0]);
    }
    return Response.text(200, String.valueOf(readCounter("balance")));
  }

  @Override
  public void onDelivery(ObjectId sender, byte[] payload) {
    addToCounter("balance", 1);
    addToCounter("received/" + sender.name(), 1);
  }

  private void addToCounter(String key, long difference) {
    context.getStorage().put(key, String.valueOf(readCounter(key) + difference), Codec.STRING);
  }

  private long readCounter(String key) {
    return Long.parseLong(context.getStorage().get(key, Codec.STRING).orElse("0"));
  }
}
