import type { TenureClient } from '@tenure/client';
import { encodeCommand } from './commands.js';
import { getElement } from './dom.js';
import { formatEditCount } from './unsent-edits.js';

const SAVED_DELAY_MILLIS = 200;
const PROBE_INTERVAL_MILLIS = 2000;
let savedTimer: number | undefined;

/** What the status depends on, apart from the client's connection and pending writes. */
export interface PageState {
  readonly isViewer: boolean;
  heldCount: number;
  otherTabsEditCount: number;
  hasNoteDraft: boolean;
  isSilent: boolean;
}

export function describeStatus(
  client: TenureClient,
  page: PageState,
): [state: string, text: string] {
  const pendingCount = client.pendingWriteCount;
  const unsentCount = pendingCount + page.heldCount + (page.hasNoteDraft ? 1 : 0);
  if (client.status === 'closed') {
    return ['closed', unsentCount > 0 ? `Disconnected, ${unsentCount} unsent` : 'Disconnected'];
  }
  if (client.status === 'connecting') {
    return ['connecting', pendingCount > 0 ? `Offline, ${pendingCount} pending` : 'Connecting'];
  }
  if (page.heldCount > 0) {
    return ['held', `${formatEditCount(page.heldCount)} not delivered`];
  }
  if (pendingCount > 0) {
    return ['pending', `${pendingCount} pending`];
  }
  if (page.isSilent) {
    return ['connecting', 'No answer from the board'];
  }
  if (page.isViewer) {
    return ['saved', 'View only'];
  }
  if (page.hasNoteDraft) {
    return ['pending', 'Note not sent yet'];
  }
  // The tabs of another origin have their own store, which this page cannot read.
  return page.otherTabsEditCount > 0
    ? ['pending', `${page.otherTabsEditCount} unsent in another tab`]
    : ['saved', "This tab's edits confirmed"];
}

/** Tells a board that has not loaded from an empty one. */
export function showLoading(client: TenureClient): void {
  const element = getElement('#loading', HTMLElement);
  const shapes = client.getMirror('shape/');
  const render = () => (element.hidden = shapes.position !== undefined);
  shapes.on('reset', render);
  client.on('status', ({ error }) => {
    if (error !== undefined) {
      element.textContent = `The board has not loaded: ${error.message}`;
    }
    render();
  });
  render();
}

/** Queries a quiet board, and reports whether it has not answered for a whole interval. */
export function watchSilence(client: TenureClient, onChange: (isSilent: boolean) => void): void {
  let isProbing = false;
  let lastSequence = client.position.sequence;
  const finishProbe = () => {
    isProbing = false;
    onChange(false);
  };
  setInterval(() => {
    const isQuiet = lastSequence === client.position.sequence;
    lastSequence = client.position.sequence;
    if (isProbing) {
      onChange(isQuiet);
    } else if (isQuiet && client.status === 'connected' && !document.hidden) {
      isProbing = true;
      void queryUntilAnswered(client).then(finishProbe);
    }
  }, PROBE_INTERVAL_MILLIS);
}

async function queryUntilAnswered(client: TenureClient): Promise<void> {
  while (client.status !== 'closed') {
    try {
      await client.query(encodeCommand('getCounter', 'probe'));
      return;
    } catch {
      await new Promise((resolve) => setTimeout(resolve, PROBE_INTERVAL_MILLIS));
    }
  }
}

/** Between two appends of a stroke nothing is pending, so "saved" waits in order not to flicker. */
export function showStatus(state: string, text: string): void {
  const status = getElement('#status', HTMLElement);
  const render = () => {
    savedTimer = undefined;
    status.dataset.state = state;
    // A screen reader announces every replacement.
    if (status.textContent !== text) {
      status.textContent = text;
    }
  };
  if (state === 'saved') {
    savedTimer ??= window.setTimeout(render, SAVED_DELAY_MILLIS);
  } else {
    clearTimeout(savedTimer);
    render();
  }
}
