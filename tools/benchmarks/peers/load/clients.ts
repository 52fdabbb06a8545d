import { once } from 'node:events';
import { connect } from 'node:http2';
import { WebSocket } from 'ws';
import { HOST } from '../servers.ts';

export type Protocol = 'websocket' | 'rivet' | 'etcd' | 'restate';

export const RIVET_TOKEN = 'token-of-the-local-benchmark-engines';

/** Stores one shape, and resolves when the server has confirmed it. */
export type WriteShape = (board: number, shapeId: string, value: string) => Promise<void>;

export function createClient(protocol: Protocol, ports: number[]): WriteShape {
  switch (protocol) {
    case 'websocket':
      return createWebSocketClient(ports, String);
    case 'rivet':
      return createWebSocketClient(ports, formatRivetPath);
    case 'etcd':
      return createEtcdClient(ports);
    case 'restate':
      return createRestateClient(ports);
  }
}

function formatRivetPath(board: number): string {
  const query = new URLSearchParams({
    'rvt-namespace': 'default',
    'rvt-pool': 'default',
    'rvt-method': 'getOrCreate',
    'rvt-key': `board-${board}`,
    'rvt-token': RIVET_TOKEN,
  });
  return `gateway/board/websocket/shapes?${query.toString()}`;
}

function selectForBoard<T>(choices: T[], board: number): T {
  const choice = choices[board % choices.length];
  if (choice === undefined) {
    throw new Error('expected at least one port');
  }
  return choice;
}

interface BoardSocket {
  socket: WebSocket;
  opened: Promise<unknown>;
  unconfirmed: Map<string, { resolve: () => void; reject: (error: Error) => void }>;
}

/** One socket a board. The server confirms a write by sending its shape id back. */
function createWebSocketClient(ports: number[], formatPath: (board: number) => string): WriteShape {
  const sockets = new Map<number, BoardSocket>();

  function openSocket(board: number): BoardSocket {
    const url = `ws://${HOST}:${selectForBoard(ports, board)}/${formatPath(board)}`;
    const socket = new WebSocket(url, { perMessageDeflate: false });
    const entry: BoardSocket = { socket, opened: once(socket, 'open'), unconfirmed: new Map() };
    const failWrites = () => {
      sockets.delete(board);
      entry.unconfirmed.forEach(({ reject }) => reject(new Error(`${url} closed`)));
    };
    socket.on('error', failWrites).on('close', failWrites);
    socket.on('message', (data: Buffer) => {
      const shapeId = data.toString();
      entry.unconfirmed.get(shapeId)?.resolve();
      entry.unconfirmed.delete(shapeId);
    });
    sockets.set(board, entry);
    return entry;
  }

  return async (board, shapeId, value) => {
    const { socket, opened, unconfirmed } = sockets.get(board) ?? openSocket(board);
    await opened;
    await new Promise<void>((resolve, reject) => {
      unconfirmed.set(shapeId, { resolve, reject });
      socket.send(`${shapeId} ${value}`);
    });
  };
}

/** Returns a function that posts over one HTTP/2 connection to each port. */
function createHttp2Poster(ports: number[], contentType: string) {
  const sessions = ports.map((port) => connect(`http://${HOST}:${port}`));
  const grpc = contentType === 'application/grpc';
  return (board: number, path: string, body: Buffer | string) =>
    new Promise<void>((resolve, reject) => {
      let succeeded = false;
      selectForBoard(sessions, board)
        .request({ ':method': 'POST', ':path': path, 'content-type': contentType, te: 'trailers' })
        .on('response', (headers) => (succeeded = !grpc && headers[':status'] === 200))
        .on('trailers', (trailers: Record<string, string>) => {
          succeeded = trailers['grpc-status'] === '0';
        })
        .on('error', reject)
        .on('close', () => (succeeded ? resolve() : reject(new Error(`POST ${path} failed`))))
        .resume()
        .end(body);
    });
}

function createEtcdClient(ports: number[]): WriteShape {
  const post = createHttp2Poster(ports, 'application/grpc');
  return (board, shapeId, value) => {
    // A PutRequest has the key in field 1 and the value in field 2.
    const message = Buffer.concat([
      Buffer.alloc(5),
      encodeProtobufBytes(1, `${board}/${shapeId}`),
      encodeProtobufBytes(2, value),
    ]);
    message.writeUInt32BE(message.length - 5, 1);
    return post(board, '/etcdserverpb.KV/Put', message);
  };
}

/** `text` is ASCII and shorter than 16,384 characters. */
function encodeProtobufBytes(fieldNumber: number, text: string): Buffer {
  const length = text.length < 128 ? [text.length] : [(text.length & 127) | 128, text.length >> 7];
  return Buffer.concat([Buffer.from([(fieldNumber << 3) | 2, ...length]), Buffer.from(text)]);
}

function createRestateClient(ports: number[]): WriteShape {
  const post = createHttp2Poster(ports, 'application/json');
  return (board, shapeId, value) =>
    post(board, `/Board/${board}/putShape`, JSON.stringify({ shapeId, value }));
}
