/**
 * The messages of streamed bodies, by the id of their body. The worker's bodies have odd ids, and
 * the node's have even ones. See `WorkerStreams` in the node.
 */
import type { Channel, FrameBlob } from '../channel.js';
import type { StreamMessage, StreamReference } from '../protocol.js';

/** One end of a body in this worker. */
export interface StreamEnd {
  handleMessage(message: StreamMessage, blob: FrameBlob | undefined): void;
}

/** Why a body is incomplete, as its other end or the node has reported it. */
export class BodyError extends Error {
  readonly retryable = true;
}

const endsById = new Map<number, StreamEnd>();
const endListenersById = new Map<number, (() => void)[]>();
let channel: Channel | undefined;
let lastId = -1;

export function connectStreams(connected: Channel): void {
  channel = connected;
}

export function createStreamId(): number {
  return (lastId += 2);
}

export function addStreamEnd(id: number, end: StreamEnd): void {
  endsById.set(id, end);
}

export function removeStreamEnd(id: number): void {
  endsById.delete(id);
  endListenersById.get(id)?.forEach((listener) => listener());
  endListenersById.delete(id);
}

/** Resolves when this worker no longer sends or reads the body. */
export async function waitForStreamEnd({ id }: StreamReference): Promise<void> {
  if (endsById.has(id)) {
    await new Promise<void>((resolve) =>
      endListenersById.set(id, [...(endListenersById.get(id) ?? []), resolve]),
    );
  }
}

export function sendStreamMessage(message: StreamMessage): void {
  channel?.sendMessage(message);
}

/** Nobody modifies `body` afterwards. */
export function sendStreamData(id: number, body: Uint8Array): void {
  channel?.sendMessage({ t: 'stream', id, kind: 'data', data: channel.moveBody({ body }).body });
}

export function dispatchStreamMessage(message: StreamMessage, blob: FrameBlob): void {
  const { id, kind } = message;
  const end = endsById.get(id);
  if (end !== undefined) {
    end.handleMessage(message, blob);
  } else if (kind === 'credit') {
    sendStreamMessage({ t: 'stream', id, kind: 'failure', reason: 'its sender has ended' });
  }
}

/** Ends a body at both of its ends, whichever of them is in this worker. */
export function cancelStream({ id }: StreamReference, reason: string): void {
  const message = { t: 'stream', id, kind: 'cancel', reason } as const;
  endsById.get(id)?.handleMessage(message, undefined);
  sendStreamMessage(message);
}
