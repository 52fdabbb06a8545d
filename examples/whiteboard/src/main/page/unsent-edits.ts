// The panel that shows edits which are at risk: those that the client holds, those that this
// browser cannot save, and those that other tabs have left on any board.
import { OfflineStore, type TenureClient, type UnsentObject } from '@tenure/client';
import type { BoardEditor } from './board-editor.js';
import { describeError, getElement, setText, showNotice } from './dom.js';
import type { StoredClient } from './stored-client.js';

const LIST_INTERVAL_MILLIS = 2000;
/** A connected tab's edits are in the store too, but only until their confirmation. */
const MIN_UNSENT_MILLIS = 3000;

const HOLD_REASONS: Record<string, string> = {
  deduplication_expired: 'this device was away for too long',
  history_diverged: 'the board has lost edits that they may build on',
};

export function formatEditCount(count: number): string {
  return count === 1 ? '1 edit' : `${count} edits`;
}

/** Lets the user resend or discard the client's held writes. */
export function showHeldEdits(client: TenureClient, editor: BoardEditor): void {
  const resendButton = getElement('#resend-held', HTMLButtonElement);
  const render = () => {
    const writes = client.listHeldWrites();
    const error = writes[0]?.error;
    const unknownCount = writes.filter((write) => write.error.outcome === 'unknown').length;
    getElement('#held-edits', HTMLElement).hidden = error === undefined;
    setText(
      '#held-edits p',
      `${formatEditCount(writes.length)} could not be delivered: ` +
        `${HOLD_REASONS[error?.code ?? ''] ?? describeError(error)}.` +
        (unknownCount > 0 ? ` ${unknownCount} of them may be on the board already.` : ''),
    );
    resendButton.disabled = client.status === 'closed';
    resendButton.onclick = () =>
      void editor.resendEdits(writes).catch((error: unknown) => showNotice(describeError(error)));
    getElement('#discard-held', HTMLButtonElement).onclick = () => {
      try {
        client.discardHeldWrites(writes);
      } catch {
        showNotice('This tab is disconnected. Open the board again to discard its edits.', true);
      }
    };
  };
  client.on('held', render);
  client.on('status', render);
  render();
}

/** Returns the function that updates the warning. */
export function showStoreWarning({ client, store }: StoredClient): () => void {
  const warning = getElement('#store-warning', HTMLElement);
  const render = () => {
    const isOfflineWithEdits = client.status !== 'connected' && client.pendingWriteCount > 0;
    warning.hidden = store === undefined ? !isOfflineWithEdits : store.error === undefined;
    if (!warning.hidden) {
      const cause = store ? describeError(store.error) : 'site data is blocked';
      warning.textContent = `Edits cannot be saved on this device (${cause}). Keep this tab open until they are confirmed.`;
    }
  };
  store?.on('error', render);
  store?.on('recovered', render);
  return render;
}

export interface BoardListOptions {
  readonly principal: string;
  readonly boardName: string;
  /** A token opens one board only, so a link to another would be refused. */
  readonly hasToken: boolean;
  /** Receives the number of this board's unsent edits in other tabs. */
  readonly onCountChange: (editCount: number) => void;
}

/** Lists the boards that have unsent edits of other tabs, open or closed. */
export function showUnsentBoards(client: TenureClient, options: BoardListOptions): void {
  const panel = getElement('#unsent-boards', HTMLElement);
  let renderedKey = '';
  const isListed = ({ type, name, sinceMillis }: UnsentObject) =>
    type === 'board' &&
    Date.now() - sinceMillis >= MIN_UNSENT_MILLIS &&
    (name !== options.boardName || client.pendingWriteCount + client.listHeldWrites().length === 0);
  const render = async () => {
    // The store's own warning reports a failure.
    const objects = await OfflineStore.listUnsentObjects(options.principal).catch(() => []);
    const boards = objects.filter(isListed);
    if (renderedKey !== JSON.stringify(boards)) {
      renderedKey = JSON.stringify(boards);
      options.onCountChange(boards.find(({ name }) => name === options.boardName)?.writeCount ?? 0);
      panel.hidden = boards.length === 0;
      panel
        .querySelector('ul')
        ?.replaceChildren(...boards.map((board) => createRow(board, options)));
    }
    setTimeout(() => void render(), LIST_INTERVAL_MILLIS);
  };
  void render();
}

function createRow({ type, name, writeCount }: UnsentObject, options: BoardListOptions): Element {
  const row = document.createElement('li');
  const count = formatEditCount(writeCount);
  if (name === options.boardName) {
    row.append(`This board: ${count} in another tab`);
    return row;
  }
  const link = document.createElement('a');
  link.textContent = name;
  if (!options.hasToken) {
    const parameters = new URLSearchParams(location.search);
    parameters.set('board', name);
    link.href = `?${parameters.toString()}`;
  }
  const discardButton = document.createElement('button');
  discardButton.textContent = 'Discard';
  discardButton.onclick = () => {
    if (confirm(`Discard ${count} on "${name}"? Those of open tabs are kept.`)) {
      OfflineStore.discardUnsentWrites({ type, name, principal: options.principal }).catch(
        (error: unknown) => showNotice(describeError(error)),
      );
    }
  };
  row.append(link, count, discardButton);
  return row;
}
