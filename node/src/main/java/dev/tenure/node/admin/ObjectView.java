package dev.tenure.node.admin;

import dev.tenure.api.ObjectId;
import dev.tenure.core.monitoring.ObjectStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.util.List;

/**
 * The live view of one object.
 *
 * @param owners none if no answering node has it resident, and two only while a former owner has
 *     not yet learned of its revocation
 * @param storedState a sentence about what the bucket has under the name
 */
public record ObjectView(
    String object, List<Owner> owners, List<String> unreachableNodes, String storedState) {
  public static final String PATH = "/api/object-status";
  public static final String UNKNOWN_STATE = "The bucket could not be read.";

  public record Owner(String node, ObjectStatus status) {}

  /** Parses {@code ?object=TYPE/NAME}. */
  static ObjectId parseObjectId(URI uri) {
    return ObjectId.parse(
        ObjectCommandRequest.getParameter(new QueryStringDecoder(uri).parameters(), "object"));
  }
}
