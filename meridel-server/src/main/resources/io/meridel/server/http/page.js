// @ts-check
// Renders the JSON status. Values enter the page only as text nodes, never as markup.

/**
 * @typedef {{site: string, reachable: boolean, backlogCount: number, catchUpSeconds: ?number}} Site
 * @typedef {{site: string, sentBytes: number, receivedBytes: number}} Link
 * @typedef {{site: string, count: number, reason: string, waitingFor: string, holders: string[]}} Held
 * @typedef {{usedBytes: number, budgetBytes: number, pinnedBytes: number, pinnedBy: string[],
 *   secondsUntilFull: ?number, underReplicatedBytes: number, custodyAudited: boolean}} Log
 * @typedef {{id: string, site: string, clusterId: string, view: {id: string, members: string[]},
 *   deliveredCount: number, heldCount: number, stableCount: number, acceptingSends: boolean,
 *   refusalReason: ?string, roles: string[], log: Log, sites: Site[], held: Held[],
 *   stabilityBlockers: string[], roster: {name: string, site: string}[],
 *   process: {pid: number, uptimeMillis: number}, traffic: {links: Link[]}}} Status
 * @typedef {'ok' | 'warning' | 'error'} State
 * @typedef {Site & {state: State, memberCount: number, serverCount: number}} SiteRow
 * @typedef {Node | string} Content
 */

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 4000;
const MAX_HELD_ROWS = 50;
const MAX_BADGES = 24;

/** @type {Record<string, string>} */
const HELD_REASONS = {
  partition: 'A predecessor is on the other side of a partition',
  backlog: 'A predecessor is in the backlog that is being transferred',
  pacing: 'Paced so that the view stays level',
  lost: 'No known server has a predecessor',
  second_copy: 'Not yet known to be durable on a second server',
  producer_gap: 'An earlier message of the producer is missing',
};

/** @type {(tag: string, className: string, ...children: Content[]) => HTMLElement} */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes: Record<string, string | number>, text?: string) => SVGElement} */
function createShape(tag, attributes, text = '') {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/** @type {(id: string, ...children: Content[]) => Element} */
function replaceContent(id, ...children) {
  const target = /** @type {Element} */ (document.getElementById(id));
  target.replaceChildren(...children);
  return target;
}

/** @type {(headings: string[], rows: Content[][]) => HTMLElement} */
function createTable(headings, rows) {
  return createElement('table', '',
    createElement('tr', '', ...headings.map((heading) => createElement('th', '', heading))),
    ...rows.map((row) => createElement('tr', '', ...row.map((cell) => createElement('td', '', cell)))));
}

/** @type {(names: string[], state: State | '') => HTMLElement} */
function createBadges(names, state) {
  const labels = names.slice(0, MAX_BADGES);
  if (names.length > MAX_BADGES) labels.push(`and ${names.length - MAX_BADGES} more`);
  return names.length === 0
    ? createElement('span', 'muted', 'none')
    : createElement('div', 'badges', ...labels.map((name) => createElement('span', `badge ${state}`, name)));
}

/** @type {(count: number) => string} */
function formatCount(count) {
  return Math.round(count).toLocaleString('en-US');
}

/** @type {(bytes: number) => string} */
function formatBytes(bytes) {
  const exponent = bytes < 1024 ? 0 : Math.min(5, Math.floor(Math.log2(bytes) / 10));
  const unit = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${unit}`;
}

/** @type {(seconds: number) => string} */
function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172800) return `${(seconds / 3600).toFixed(1)} h`;
  return `${formatCount(seconds / 86400)} days`;
}

/** @type {(status: Status, previous: ?Status, getCounter: (status: Status) => number,
 *   format: (rate: number) => string) => string} */
function formatRate(status, previous, getCounter, format) {
  if (previous === null || previous.process.pid !== status.process.pid) return '–';
  const seconds = (status.process.uptimeMillis - previous.process.uptimeMillis) / 1000;
  return seconds > 0 ? `${format((getCounter(status) - getCounter(previous)) / seconds)}/s` : '–';
}

/** @type {(status: Status) => SiteRow[]} */
function computeSiteRows(status) {
  const members = new Set(status.view.members);
  const rows = status.sites.map((site) => {
    const servers = status.roster.filter((server) => server.site === site.site);
    const memberCount = servers.filter((server) => members.has(server.name)).length;
    /** @type {State} */
    const state = !site.reachable ? 'error' : memberCount > 0 ? 'ok' : 'warning';
    return {...site, state, memberCount, serverCount: servers.length};
  });
  return rows.sort((first, second) => first.site.localeCompare(second.site, 'en', {numeric: true}));
}

/** @type {(state: State, text: string) => void} */
function renderSummary(state, text) {
  replaceContent('summary', text).className = state;
}

/** @type {(status: Status, sites: SiteRow[]) => void} */
function renderHeader(status, sites) {
  document.title = `${status.id} · Meridel`;
  replaceContent('server', status.id);
  const uptime = `up ${formatDuration(status.process.uptimeMillis / 1000)}`;
  replaceContent('identity', [`cluster ${status.clusterId}`, status.site, ...status.roles, uptime].join(' · '));
  const unreachable = sites.filter((site) => !site.reachable).map((site) => site.site);
  const partition = unreachable.length > 0 ? `No path to ${unreachable.join(', ')}. ` : '';
  const view = `${status.view.members.length} of ${status.roster.length} servers are in this view.`;
  if (!status.acceptingSends) {
    renderSummary('error', `Sends are refused: ${status.refusalReason}. ${partition}${view}`);
  } else {
    const complete = status.view.members.length >= status.roster.length;
    renderSummary(complete ? 'ok' : 'warning', `${partition}${view} Sends are accepted.`);
  }
}

/** @type {(status: Status, previous: ?Status) => void} */
function renderTiles(status, previous) {
  const backlogCount = status.sites.reduce((sum, site) => sum + site.backlogCount, 0);
  const tiles = [
    ['Delivered', status.deliveredCount, formatRate(status, previous, (sample) => sample.deliveredCount, formatCount), ''],
    ['Stable', status.stableCount, 'on every server', ''],
    ['Not yet stable', Math.max(0, status.deliveredCount - status.stableCount), 'kept for other servers', ''],
    ['Held', status.heldCount, 'waiting for predecessors', status.heldCount > 0 ? 'warning' : ''],
    ['Backlog', backlogCount, 'known, not delivered here', ''],
  ];
  replaceContent('tiles', ...tiles.map(([title, count, detail, state]) =>
    createElement('div', `tile ${state}`, String(title),
      createElement('strong', '', formatCount(Number(count))), createElement('span', '', String(detail)))));
}

/** @type {(status: Status, sites: SiteRow[]) => void} */
function renderMap(status, sites) {
  const center = {x: 210, y: 160};
  const remoteCount = sites.filter((site) => site.site !== status.site).length;
  const radius = remoteCount > 8 ? 20 : 28;
  /** @type {SVGElement[]} */
  const shapes = [];
  let remoteIndex = 0;
  for (const site of sites) {
    let {x, y} = center;
    if (site.site !== status.site) {
      const angle = Math.PI * (1 + (2 * remoteIndex++) / remoteCount + (remoteCount > 2 ? 1 / remoteCount : 0));
      x += 170 * Math.cos(angle);
      y += 128 * Math.sin(angle);
      shapes.unshift(createShape('line', {class: site.state, x1: center.x, y1: center.y, x2: x, y2: y}));
    }
    shapes.push(
      createShape('circle', {class: site.state, cx: x, cy: y, r: radius}),
      createShape('text', {x, y}, remoteCount > 8 ? `${site.memberCount}` : `${site.memberCount}/${site.serverCount}`),
      createShape('text', {class: 'label', x, y: y + radius + 12}, site.site));
  }
  // Up to two remote sites lie on a horizontal line with the local one.
  replaceContent('map', ...shapes).setAttribute('viewBox', remoteCount > 2 ? '0 0 420 340' : '0 115 420 105');
}

/** @type {(status: Status, previous: ?Status, sites: SiteRow[]) => void} */
function renderSites(status, previous, sites) {
  const stateLabels = {ok: 'in this view', warning: 'reachable', error: 'unreachable'};
  /** @type {(site: string, counter: 'sentBytes' | 'receivedBytes') => string} */
  const formatTraffic = (site, counter) => formatRate(status, previous, (sample) =>
    sample.traffic.links.reduce((sum, link) => sum + (link.site === site ? link[counter] : 0), 0), formatBytes);
  /** @type {(site: Site) => string} */
  const formatBacklog = (site) => {
    if (site.reachable) return formatCount(site.backlogCount);
    return site.backlogCount === 0 ? 'unknown' : `at least ${formatCount(site.backlogCount)}`;
  };
  /** @type {(site: Site) => string} */
  const formatCatchUp = (site) => {
    if (!site.reachable) return 'unknown';
    if (site.backlogCount === 0) return 'level';
    return site.catchUpSeconds === null ? 'no estimate' : formatDuration(site.catchUpSeconds);
  };
  replaceContent('sites', createTable(
    ['Site', 'State', 'Servers in view', 'Backlog', 'Catch-up', 'Received', 'Sent'],
    sites.map((site) => [
      site.site === status.site ? `${site.site} (local)` : site.site,
      createElement('span', `badge ${site.state}`, stateLabels[site.state]),
      `${site.memberCount} of ${site.serverCount}`,
      formatBacklog(site),
      formatCatchUp(site),
      formatTraffic(site.site, 'receivedBytes'),
      formatTraffic(site.site, 'sentBytes'),
    ])));
}

/** @type {(status: Status) => void} */
function renderComponents(status) {
  const members = new Set(status.view.members);
  const outside = status.roster.map((server) => server.name).filter((name) => !members.has(name));
  replaceContent('components',
    createElement('h3', '', 'This component, view ', createElement('code', '', status.view.id)),
    createBadges(status.view.members, 'ok'),
    createElement('h3', '', 'In other components, catching up, or down'),
    createBadges(outside, 'error'));
}

/** @type {(status: Status) => void} */
function renderLog({log, stabilityBlockers}) {
  const pinned = createElement('div', 'pinned');
  const reclaimable = createElement('div', 'reclaimable');
  pinned.style.width = `${(100 * log.pinnedBytes) / log.budgetBytes}%`;
  reclaimable.style.width = `${(100 * Math.max(0, log.usedBytes - log.pinnedBytes)) / log.budgetBytes}%`;
  /** @type {[string, Content][]} */
  const entries = [
    ['Disk use', `${formatBytes(log.usedBytes)} of ${formatBytes(log.budgetBytes)}, ${formatBytes(log.pinnedBytes)} pinned`],
    ['Full in', log.secondsUntilFull === null ? 'not filling' : formatDuration(log.secondsUntilFull)],
    ['Under-replicated', formatBytes(log.underReplicatedBytes) + (log.custodyAudited ? '' : ' so far')],
    ['Pinned by', createBadges(log.pinnedBy, '')],
    ['Stability waits for', createBadges(stabilityBlockers, 'warning')],
  ];
  replaceContent('log', createElement('div', 'bar', pinned, reclaimable), createElement('dl', '',
    ...entries.flatMap(([term, value]) => [createElement('dt', '', term), createElement('dd', '', value)])));
}

/** @type {(status: Status) => void} */
function renderHeld(status) {
  const largest = [...status.held].sort((first, second) => second.count - first.count).slice(0, MAX_HELD_ROWS);
  const omittedCount = status.held.length - largest.length;
  replaceContent('held',
    largest.length === 0
      ? createElement('span', 'muted', 'No message is held.')
      : createTable(['From site', 'Messages', 'Reason', 'Waiting for', 'Known holders'], largest.map((held) => [
        held.site,
        formatCount(held.count),
        HELD_REASONS[held.reason] ?? held.reason,
        createElement('code', '', held.waitingFor),
        createBadges(held.holders, ''),
      ])),
    omittedCount > 0 ? `${omittedCount} more streams are in the JSON status.` : '');
}

/** @type {(previous: ?Status) => Promise<void>} */
async function pollStatus(previous) {
  const main = /** @type {HTMLElement} */ (document.querySelector('main'));
  let latest = previous;
  try {
    // fetch rejects a URL with credentials, which the page's own URL may have.
    const url = new URL('status', location.origin + location.pathname);
    const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
    if (!response.ok) throw new Error((await response.text()).trim());
    /** @type {Status} */
    const status = await response.json();
    const sites = computeSiteRows(status);
    renderHeader(status, sites);
    renderTiles(status, previous);
    renderMap(status, sites);
    renderSites(status, previous, sites);
    renderComponents(status);
    renderLog(status);
    renderHeld(status);
    main.classList.remove('stale');
    latest = status;
  } catch (error) {
    const cause = error instanceof Error ? error.message : error;
    renderSummary('error', `This server does not answer (${cause}). The values below are stale. Retrying.`);
    main.classList.add('stale');
  }
  setTimeout(() => pollStatus(latest), POLL_INTERVAL_MILLIS);
}

pollStatus(null);
