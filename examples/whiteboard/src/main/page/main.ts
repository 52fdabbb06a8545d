// The page's address is /?board=NAME&name=DISPLAY_NAME#token=TOKEN, and every part is optional.
// The token is in the fragment, which browsers do not send to servers or their access logs.
import { decodeText, formatPosition, type TenureClient, type TenureError } from '@tenure/client';
import { BoardEditor } from './board-editor.js';
import { BoardHttp, fetchNodeUrls } from './board-http.js';
import { describeError, getElement, setText, showNotice } from './dom.js';
import { HistorySlider } from './history-slider.js';
import { installNavigation } from './navigation.js';
import { NoteEditor } from './note-editor.js';
import { shortenDisplayName, showParticipants } from './participants.js';
import { describeStatus, showLoading, showStatus, watchSilence, type PageState } from './status.js';
import { createStoredClient, storeEdit } from './stored-client.js';
import { installTools } from './tools.js';
import { UndoHistory } from './undo.js';
import { showHeldEdits, showStoreWarning, showUnsentBoards } from './unsent-edits.js';
import { Viewport } from './viewport.js';

/** How long the stored board stays hidden while the first connection attempt has no result. */
const ADMISSION_TIMEOUT_MILLIS = 2000;

interface Claims {
  readonly sub?: string;
  readonly role?: string;
  readonly exp?: number;
  /** `sub` with its bytes read as Latin-1, which is how existing stores name the user. */
  readonly storeName?: string | undefined;
}

/** The claims select the tools and the offline store. Only the board verifies them. */
function readClaims(token: string): Claims {
  try {
    const claims = atob((token.split('.')[1] ?? '').replaceAll('-', '+').replaceAll('_', '/'));
    const bytes = Uint8Array.from(claims, (symbol) => symbol.charCodeAt(0));
    const { sub: storeName } = JSON.parse(claims) as Claims;
    return { ...(JSON.parse(decodeText(bytes)) as object), storeName };
  } catch {
    return {};
  }
}

/** Hides the stored board until the object admits this tab, or cannot be reached. */
function hideUntilAdmitted(client: TenureClient): void {
  const showBoard = () => document.body.classList.remove('unadmitted');
  document.body.classList.add('unadmitted');
  client.on('status', showBoard);
  setTimeout(showBoard, ADMISSION_TIMEOUT_MILLIS);
}

async function startPage(): Promise<void> {
  const parameters = new URLSearchParams(location.search);
  const boardName = parameters.get('board') ?? 'demo';
  const displayName = shortenDisplayName(
    parameters.get('name') ?? `Guest ${Math.floor(100 + Math.random() * 900)}`,
  );
  const token = new URLSearchParams(location.hash.slice(1)).get('token') ?? '';
  const {
    sub: principal = 'anonymous',
    storeName = principal,
    role,
    exp = Infinity,
  } = readClaims(token);
  const isViewer = role === 'viewer';
  const toolbar = getElement('#toolbar', HTMLFieldSetElement);
  setText('#board-name', boardName);
  document.title = `${boardName} – Tenure whiteboard`;

  const urls = await fetchNodeUrls();
  const http = new BoardHttp(urls, boardName, token);
  const options = { urls, type: 'board', name: boardName, token, principal };
  const storedClient = await createStoredClient(
    { ...options, parameters: { displayName } },
    { principal: storeName, loadsMirrors: exp * 1000 > Date.now(), adoptsWrites: !isViewer },
  );
  const { client, store } = storedClient;
  const isClosed = () => client.status === 'closed';
  const history = new HistorySlider(
    http,
    (isPast) => (toolbar.disabled = isViewer || isPast || isClosed()),
  );
  const renderStoreWarning = showStoreWarning(storedClient);
  const state: PageState = {
    isViewer,
    heldCount: client.listHeldWrites().length,
    otherTabsEditCount: 0,
    hasNoteDraft: false,
    isSilent: false,
  };
  hideUntilAdmitted(client);
  showLoading(client);

  const renderStatus = (latencyMillis?: number) => {
    showStatus(...describeStatus(client, state));
    history.setLive(client.status === 'connected' && !state.isSilent);
    renderStoreWarning();
    setText('#owner', client.owner?.name ?? 'none');
    setText('#position', formatPosition(client.position));
    history.setLastSequence(client.position.sequence);
    if (latencyMillis !== undefined) {
      setText('#latency', `${latencyMillis.toFixed(latencyMillis < 10 ? 1 : 0)} ms`);
    }
  };
  const updateState = (change: Partial<PageState>) => {
    Object.assign(state, change);
    renderStatus();
  };
  watchSilence(client, (isSilent) => updateState({ isSilent }));
  client.getMirror('shape/').on('change', () => renderStatus());
  client.getMirror('counter/').on('change', () => renderStatus());
  client.on('owner', () => renderStatus());
  client.on('held', (writes) => updateState({ heldCount: writes.length }));
  let closeError: TenureError | undefined;
  const showRefusal = (suffix = '') =>
    showNotice(`The board refused the connection: ${describeError(closeError)}${suffix}`, true);
  client.on('status', ({ status, error }) => {
    renderStatus();
    if (status === 'closed') {
      closeError = error;
      history.showLiveBoard();
      showRefusal();
    }
  });
  client.on('diverged', ({ survivingPosition }) => {
    history.showLiveBoard();
    showNotice(`The edits after position ${formatPosition(survivingPosition)} were lost.`, true);
  });

  const viewport = new Viewport();
  const editor = new BoardEditor(client, renderStatus);
  const undoHistory = new UndoHistory(editor);
  editor.onEditAfterClose = (commands) => {
    if (closeError?.code !== 'object_deleted') {
      storeEdit(options, storeName, commands).then(
        () => showRefusal('. The rest of the edit is saved on this device.'),
        () => showRefusal('. The rest of the edit could not be saved.'),
      );
    }
  };
  toolbar.disabled = isViewer;
  const noteEditor = new NoteEditor(
    JSON.stringify(['note', boardName, principal]),
    (note) => {
      // A closed client neither queues nor stores a write.
      if (isClosed()) {
        return false;
      }
      undoHistory.recordStep([{ id: editor.addShape(note) }]);
      return true;
    },
    (hasNoteDraft) => updateState({ hasNoteDraft }),
  );
  if (!isViewer) {
    noteEditor.restoreDraft();
  }
  installTools(editor, noteEditor, viewport, undoHistory);
  installNavigation(viewport, editor);
  showParticipants(client, viewport, editor);
  showHeldEdits(client, editor);
  if (store !== undefined) {
    showUnsentBoards(client, {
      principal: store.principal,
      boardName,
      hasToken: token !== '',
      onCountChange: (otherTabsEditCount) => updateState({ otherTabsEditCount }),
    });
  }
  renderStatus();
}

// Opening a link that differs only in its token does not load the page again.
addEventListener('hashchange', () => location.reload());
startPage().catch((error: unknown) => {
  showStatus('closed', 'Disconnected');
  setText('#history-label', 'Not live');
  setText('#loading', 'The board has not loaded');
  showNotice(describeError(error), true);
});
