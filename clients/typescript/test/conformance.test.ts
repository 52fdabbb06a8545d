import { readdirSync, readFileSync } from 'node:fs';
import { expect, onTestFinished, test, vi } from 'vitest';
import { TraceRunner } from './trace-runner.js';

// As in a browser bundle, `ws` is a stub, so the library uses the global WebSocket.
vi.mock('ws', () => ({ default: EventTarget }));

const TRACE_DIRECTORY = new URL('../../conformance/', import.meta.url);

const traces = readdirSync(TRACE_DIRECTORY)
  .filter((fileName) => fileName.endsWith('.trace'))
  .flatMap((fileName) =>
    readFileSync(new URL(fileName, TRACE_DIRECTORY), 'utf8')
      .split(/^trace /m)
      .slice(1),
  )
  .map((text) => text.split('\n').filter((line) => line !== '' && !line.startsWith('#')))
  .map(([name = '', ...lines]) => [name, lines] as const);

test.each(traces)('%s', async (_, lines) => {
  vi.useFakeTimers();
  vi.spyOn(Math, 'random').mockReturnValue(0);
  const runner = new TraceRunner();
  onTestFinished(() => {
    runner.closeClient();
    vi.useRealTimers();
    vi.restoreAllMocks();
    vi.unstubAllGlobals();
  });

  const transcript: string[] = [];
  for (const input of lines.filter((line) => !/^[>=!]/.test(line))) {
    transcript.push(input, ...(await runner.runLine(input)));
  }

  expect(transcript).toEqual(lines);
});
