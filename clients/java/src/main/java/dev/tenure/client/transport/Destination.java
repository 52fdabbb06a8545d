package dev.tenure.client.transport;

import dev.tenure.wire.ClientFrame;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Where a socket connects.
 *
 * @param attemptNumber 0, or else it makes a hashing load balancer choose another node
 * @param nodeNames the nodes that a load balancer should choose instead, best first
 */
record Destination(URI url, int attemptNumber, List<String> nodeNames) {
  /** A name that is derived from a host's may have characters that no subprotocol may have. */
  private static final Pattern OFFERABLE_NAME = Pattern.compile("[A-Za-z0-9._-]+");

  Destination(URI url, int attemptNumber) {
    this(url, attemptNumber, List.of());
  }

  /** Returns the name of the node, or an empty string if it is not known. */
  String getNodeName() {
    return nodeNames.isEmpty() ? "" : nodeNames.getFirst();
  }

  /** Returns a text that tells the nodes apart, also behind one URL. */
  String getNodeKey() {
    return url + " " + getNodeName();
  }

  Destination withNodeName(String name) {
    return new Destination(url, attemptNumber, List.of(name));
  }

  List<String> listOffers() {
    var offers = new ArrayList<String>();
    if (attemptNumber > 0) {
      offers.add(ClientFrame.ATTEMPT_OFFER_PREFIX + attemptNumber);
    }
    var prefixes = List.of(ClientFrame.NODE_OFFER_PREFIX, ClientFrame.NEXT_NODE_OFFER_PREFIX);
    for (int index = 0; index < Math.min(prefixes.size(), nodeNames.size()); index++) {
      if (OFFERABLE_NAME.matcher(nodeNames.get(index)).matches()) {
        offers.add(prefixes.get(index) + nodeNames.get(index));
      }
    }
    return offers;
  }
}
