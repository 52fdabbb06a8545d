/** A name that is derived from a host's may have characters that no subprotocol may have. */
const OFFERABLE_NAME = /^[\w.-]+$/;

/** Where a socket connects. */
export interface Destination {
  readonly url: URL;
  /** 0, or else it makes a hashing load balancer choose another node. */
  readonly attemptNumber: number;
  /** The nodes that a load balancer should choose instead, best first. */
  readonly nodeNames?: readonly string[];
}

/** Returns the subprotocols that direct a load balancer. */
export function listOffers({ attemptNumber, nodeNames = [] }: Destination): string[] {
  const nodeOffers = ['tenure.node-', 'tenure.next-'].flatMap((prefix, index) => {
    const name = nodeNames[index] ?? '';
    return OFFERABLE_NAME.test(name) ? prefix + name : [];
  });
  return attemptNumber > 0 ? [`tenure.attempt-${attemptNumber}`, ...nodeOffers] : nodeOffers;
}

/** Returns a text that tells the nodes apart, also behind one URL. */
export function getNodeKey({ url, nodeNames = [] }: Destination): string {
  return `${url.origin} ${nodeNames[0] ?? ''}`;
}
