import type { Hello, Refresh } from './client-frames.js';
import { START_POSITION } from './position.js';
import { RoundTripEstimate } from './round-trip-estimate.js';
import { FrameSocket, type SocketOptions } from './socket.js';

/**
 * Delivers `refresh` on a standby socket to the node of `options`, which applies it to the socket
 * `target`. Failures are ignored, because that socket carries the same Refresh.
 */
export function openRefreshStandby(
  options: SocketOptions,
  target: Pick<Required<Hello>, 'clientId' | 'socketId'>,
  refresh: Refresh,
): FrameSocket {
  const standbyOptions = { ...options, isMove: false, roundTrip: new RoundTripEstimate() };
  const socket: FrameSocket = new FrameSocket(standbyOptions, {
    isAwaitingAnswer: () => true,
    onOpen: () => {
      socket.writeFrame({
        type: 'hello',
        clientId: target.clientId,
        socketId: target.socketId,
        token: refresh.token,
        lastPosition: START_POSITION,
        confirmedThrough: 0,
        resendAgeMillis: 0,
        mirrors: [],
        isStandby: true,
      });
      socket.writeFrame(refresh);
      socket.flush();
    },
    onFrames: (frames) => {
      if (frames.some(({ type }) => type !== 'pong')) {
        socket.close();
      }
    },
    onSuspicionChanged: () => undefined,
    onFailure: () => undefined,
  });
  return socket;
}
