// Polls the admin API and shows the fleet. Every value enters the page as text, never as markup.

import { createPlot } from './plot.js';

const PLOT_TITLES = {
  commit: 'Commit',
  'journal.sync': 'Journal sync',
  'bucket.request': 'Bucket request',
  'loop.delay': 'Loop delay',
};
const LISTED_OBJECT_COUNT = 10;
const STALE_AFTER_MILLIS = 2000;
const STAGE_COLUMNS = {
  Activation: (object) => `${object.activationMillis.toFixed(1)} ms`,
  Queue: (object) => `${object.queueMillis.toFixed(1)} ms`,
  Handler: (object) => `${object.handlerMillis.toFixed(1)} ms`,
  Commit: (object) => `${object.commitMillis.toFixed(1)} ms`,
};

const problems = new Map();
const tokenForm = document.querySelector('#token-form');
const watchedObject = new URLSearchParams(location.search).get('object');

function createElement(name, ...children) {
  const element = document.createElement(name);
  element.append(...children);
  return element;
}

function createObjectLink({ object }) {
  const link = createElement('a', object);
  link.href = `?${new URLSearchParams({ object })}`;
  return link;
}

function showProblems(source, sentences) {
  problems.set(source, sentences);
  const items = [...new Set([...problems.values()].flat())].map((text) => createElement('p', text));
  const element = document.querySelector('#problem');
  // A screen reader announces every replacement.
  if (element.textContent !== items.map((item) => item.textContent).join('')) {
    element.replaceChildren(...items);
  }
  element.hidden = items.length === 0;
}

/** `cause` says why the view of `path` is not updating, and is undefined if it is. */
function showStaleness(path, cause) {
  showProblems(path, cause === undefined ? [] : [`Not updating: ${cause}.`]);
  const isStale = ['api/fleet', 'api/latency'].some((source) => problems.get(source)?.length > 0);
  document.querySelector('main').classList.toggle('stale', isStale);
}

/** `columns` maps each heading to a function of the row. */
function showTable(id, rows, columns, hasProblem = () => false) {
  const section = document.getElementById(id);
  section.hidden = rows.length === 0;
  const headings = Object.keys(columns).map((heading) => createElement('th', heading));
  const lines = rows.map((row) => {
    const cells = Object.values(columns).map((getCell) => createElement('td', getCell(row) ?? ''));
    const line = createElement('tr', ...cells);
    line.classList.toggle('problem', hasProblem(row));
    return line;
  });
  section.querySelector('table').replaceChildren(createElement('tr', ...headings), ...lines);
}

const getLog = (node) => node.core?.cluster.log;
const formatSeconds = (millis) => (millis === undefined ? '' : `${Math.round(millis / 1000)} s`);

function showSummary(fleet, nodes) {
  const sumNodes = (getValue) => nodes.reduce((sum, node) => sum + (getValue(node) ?? 0), 0);
  const writeCount = sumNodes((node) => node.writesNotInBucket).toLocaleString();
  const isCountComplete = nodes.every((node) => node.writesNotInBucket !== null);
  const figures = {
    'Nodes ready': `${nodes.filter((node) => node.state === 'ready').length} of ${nodes.length}`,
    'Resident objects': sumNodes((node) => node.core?.objects.residentCount),
    'Client connections': sumNodes((node) => node.gateway?.connectionCount),
    'Writes not in bucket': isCountComplete ? writeCount : `${writeCount} + unknown`,
    'Declared losses': fleet.errors.length > 0 ? 'unknown' : fleet.losses.length,
    'Reported losses': fleet.errors.length > 0 ? 'unknown' : fleet.reportedLossCount,
  };
  const tiles = Object.entries(figures).map(([label, value]) =>
    createElement('div', createElement('dt', label), createElement('dd', value.toLocaleString())),
  );
  document.querySelector('#summary').replaceChildren(...tiles);
}

function showFleet(fleet) {
  const nodes = fleet.health.nodes.map((node) => ({ ...fleet.nodes[node.statusIndex], ...node }));
  const collectRows = (getRows) =>
    nodes.flatMap((node) => (getRows(node) ?? []).map((row) => ({ ...row, nodeName: node.name })));
  showProblems('fleet', fleet.health.problems);
  showSummary(fleet, nodes);
  showTable(
    'nodes',
    nodes,
    {
      Name: (node) => node.name,
      Zone: (node) => node.zone,
      State: (node) => node.state,
      Application: (node) => node.applicationVersion,
      Objects: (node) => node.core?.objects.residentCount,
      Connections: (node) => node.gateway?.connectionCount,
      'Lease left': (node) => formatSeconds(getLog(node)?.leaseRemainingMillis),
      'Writes not in bucket': (node) => node.writesNotInBucket ?? 'unknown',
      'Disk free': (node) =>
        node.diskTotalBytes && `${Math.round((100 * node.diskUsableBytes) / node.diskTotalBytes)}%`,
    },
    (node) => node.state !== 'ready',
  );
  showTable(
    'recoveries',
    collectRows((node) => node.core?.cluster.recoveries),
    {
      'Log of': (recovery) => recovery.ownerName,
      'Run by': (recovery) => recovery.nodeName,
      Waited: (recovery) => formatSeconds(recovery.waitedMillis),
      'Waiting for disks': (recovery) =>
        recovery.missingDisks.map((disk) => `${disk.diskId} (${disk.name})`).join(', '),
    },
    (recovery) => recovery.missingDisks.length > 0,
  );
  showTable(
    'losses',
    fleet.losses,
    {
      Time: (loss) => new Date(loss.timeMillis).toISOString(),
      'Log of': (loss) => loss.ownerName,
      'Missing disks': (loss) => loss.missingDiskIds.join(', '),
      'Salvaged segments': (loss) => loss.salvageKeys.length,
    },
    () => true,
  );
  const objects = collectRows((node) => node.core?.objects.busiestObjects)
    .sort((left, right) => right.requestsPerSecond - left.requestsPerSecond)
    .slice(0, LISTED_OBJECT_COUNT);
  showTable('objects', objects, {
    Object: createObjectLink,
    Owner: (object) => object.nodeName,
    'Requests/s': (object) => object.requestsPerSecond.toFixed(1),
    'State bytes': (object) => object.stateBytes.toLocaleString(),
  });
  const computeOwnMillis = (object) => object.queueMillis + object.handlerMillis;
  const slowObjects = collectRows((node) => node.core?.actors.slowestObjects)
    .sort((left, right) => computeOwnMillis(right) - computeOwnMillis(left))
    .slice(0, LISTED_OBJECT_COUNT);
  showTable('slow-objects', slowObjects, {
    Object: createObjectLink,
    Owner: (object) => object.nodeName,
    ...STAGE_COLUMNS,
  });
  showTable(
    'leases',
    fleet.leases,
    {
      Owner: (lease) => lease.owner,
      State: (lease) => lease.state,
      Ensemble: (lease) => lease.ensemble.join(', '),
      Disk: (lease) => lease.diskId,
    },
    (lease) => lease.state === 'REVOKED',
  );
}

function showObject({ owners, unreachableNodes, storedState }) {
  const rows = owners.map(({ node, status }) => ({ node, ...status, ...status.latency }));
  showTable('watched-object', rows, {
    Owner: (row) => row.node,
    Activity: (row) => row.activity,
    Position: (row) => row.position,
    Connections: (row) => row.connectionCount,
    Requests: (row) => row.requestTotal,
    Queued: (row) => row.queuedItemCount,
    Outbox: (row) => row.pendingMessageCount,
    Tasks: (row) => row.pendingTaskCount,
    ...STAGE_COLUMNS,
  });
  const absence = unreachableNodes.length > 0 ? `No answer from ${unreachableNodes.join(', ')}.` : `Not resident on any node. ${storedState}`;
  document.querySelector('#object-form output').value = rows.length > 0 ? '' : absence;
}

function showLatencies(latencies) {
  const plots = Object.entries(PLOT_TITLES).map(([name, title]) =>
    createPlot(title, latencies[name]),
  );
  document.querySelector('#plots').replaceChildren(...plots);
}

async function refreshView(path, showAnswer) {
  const token = sessionStorage.getItem('token');
  const staleTimer = setTimeout(
    () => showStaleness(path, `no answer within ${formatSeconds(STALE_AFTER_MILLIS)}`),
    STALE_AFTER_MILLIS,
  );
  try {
    const response = await fetch(path, {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(20_000),
    });
    tokenForm.hidden = response.status !== 401;
    document.querySelector('main').hidden = !tokenForm.hidden;
    if (!response.ok) throw new Error((await response.text()).trim());
    showAnswer(await response.json());
    showStaleness(path, undefined);
  } catch (error) {
    showStaleness(path, error.message);
  }
  clearTimeout(staleTimer);
}

/** A hidden tab does not poll, because each fleet request reads every lease. */
async function pollForever(path, intervalMillis, showAnswer) {
  for (;;) {
    const interval = new Promise((resolve) => setTimeout(resolve, intervalMillis));
    if (!document.hidden) await refreshView(path, showAnswer);
    await interval;
  }
}

tokenForm.addEventListener('submit', (event) => {
  event.preventDefault();
  sessionStorage.setItem('token', document.querySelector('#token').value.trim());
  location.reload();
});

void pollForever('api/fleet', 3000, showFleet);
void pollForever('api/latency', 1000, showLatencies);
if (watchedObject) {
  document.querySelector('#object-form input').value = watchedObject;
  void pollForever(`api/object-status?${new URLSearchParams({ object: watchedObject })}`, 1000, showObject);
}
