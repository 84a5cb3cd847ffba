// @ts-check
// Renders the JSON status.

import {createElement, createShape, createTable, fetchResource, updateContent} from './dom.js';

/**
 * @typedef {{site: string, reachable: boolean, direct: boolean, relays: string[],
 *   unreachableSeconds: ?number, unreachableSinceStart: boolean, backlogCount: number, catchUpSeconds: ?number,
 *   stalled: boolean, owedBytes: ?number, mergeSeconds: ?number}} Site
 * @typedef {{id: string, site: string, deliveryP99Millis: ?number, backlogCount: number,
 *   catchUpSeconds: ?number}} Neighbor
 * @typedef {{client: string, durableName: string, filters: string[], lagMillis: number,
 *   replaying: boolean}} Subscription
 * @typedef {{site: string, sentBytes: number, receivedBytes: number}} Link
 * @typedef {{site: string, count: number, reason: string, waitingFor: string, holders: string[]}} Held
 * @typedef {{usedBytes: number, budgetBytes: number, pinnedBytes: number, pinnedBytesComplete: boolean, pinnedBy: string[],
 *   secondsUntilFull: ?number, underReplicatedBytes: number, custodyAudited: boolean,
 *   damaged: string[]}} Log
 * @typedef {{p99Millis: ?number}} Latency
 * @typedef {{id: string, site: string, clusterId: string, view: {id: string, members: string[]},
 *   deliveredCount: number, heldCount: number, stableCount: number, acceptingSends: boolean,
 *   roles: string[], log: Log, sites: Site[], held: Held[], neighbors: Neighbor[],
 *   warnings: {code: string, critical: boolean, text: string}[],
 *   latency: {store: Latency, delivery: Latency}, slowestSubscriptions: Subscription[],
 *   admission: {admittedBytesPerSecond: number, waitingProducerCount: number},
 *   clients: {subscriptionCount: number},
 *   stabilityBlockers: string[], roster: {name: string, site: string}[],
 *   process: {pid: number, uptimeMillis: number}, traffic: {links: Link[]}}} Status
 * @typedef {'ok' | 'warning' | 'error'} State
 * @typedef {Site & {state: State, memberCount: number, serverCount: number}} SiteRow
 * @typedef {Node | string} Content
 */

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 4000;
const STALE_AFTER_MILLIS = 3000;
const LATENCY_LIMIT_MILLIS = 1000;
const MAX_NEIGHBOR_ROWS = 6;
const MAX_SUBSCRIPTION_ROWS = 8;
const MAX_HELD_ROWS = 50;
const MAX_BADGES = 24;

/** @type {Record<string, string>} */
const HELD_REASONS = {
  partition: 'A predecessor is on the other side of a partition',
  backlog: 'A predecessor is in the backlog that is being transferred',
  pacing: 'Paced so that the view stays level',
  lost: 'No known server has a predecessor',
  second_copy: 'Not yet known to be durable on a second server',
  previous_site: 'The site that an app has left is unreachable',
  producer_gap: 'An earlier message of the producer is missing',
  missing: 'No server sends the next batch',
};

/** @type {(code: string, text: string) => HTMLElement} */
function createRunbookLink(code, text) {
  const link = createElement('a', '', text);
  link.setAttribute('href', `runbook#${code}`);
  return link;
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
  return `${(bytes / 1024 ** exponent).toFixed(exponent === 0 || bytes >= 100 * 1024 ** exponent ? 0 : 1)} ${unit}`;
}

/** @type {(seconds: number) => string} */
function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172800) return `${(seconds / 3600).toFixed(1)} h`;
  return `${formatCount(seconds / 86400)} days`;
}

/** @type {(millis: ?number) => string} */
function formatLatency(millis) {
  if (millis === null) return 'idle';
  if (millis < 1000) return `${millis} ms`;
  return millis < 120_000 ? `${(millis / 1000).toFixed(1)} s` : formatDuration(millis / 1000);
}

/** @type {(millis: ?number) => State | ''} */
function classifyLatency(millis) {
  if (millis === null) return '';
  return millis > LATENCY_LIMIT_MILLIS ? 'warning' : 'ok';
}

/** @type {(millis: ?number) => HTMLElement} */
function createLatencyBadge(millis) {
  return createElement('span', `badge ${classifyLatency(millis)}`, formatLatency(millis));
}

/** @type {(ageSeconds: number) => string} */
function formatPastTime(ageSeconds) {
  const date = new Date(Date.now() - 1000 * ageSeconds);
  const time = date.toLocaleTimeString('en-GB', {hour: '2-digit', minute: '2-digit'});
  return ageSeconds > 43200
    ? `${date.toLocaleDateString('en-GB', {day: 'numeric', month: 'short'})} ${time}`
    : `${time} (${formatDuration(ageSeconds)})`;
}

/** @type {(source: {backlogCount: number, catchUpSeconds: ?number}) => string} */
function formatBacklog({backlogCount, catchUpSeconds}) {
  if (backlogCount === 0 || catchUpSeconds === 0) return 'level';
  const count = backlogCount < 100_000 ? formatCount(backlogCount) : backlogCount.toLocaleString('en-US', {notation: 'compact'});
  return `${count} · ${catchUpSeconds === null ? 'not shrinking' : formatDuration(catchUpSeconds)}`;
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
    const state = !site.reachable || site.stalled ? 'error' : memberCount > 0 ? 'ok' : 'warning';
    return {...site, state, memberCount, serverCount: servers.length};
  });
  return rows.sort((first, second) => first.site.localeCompare(second.site, 'en', {numeric: true}));
}

/** @type {(status: Status) => void} */
function renderHeader(status) {
  document.title = `${status.id} · Meridel`;
  updateContent('server', status.id);
  const uptime = `up ${formatDuration(status.process.uptimeMillis / 1000)}`;
  updateContent('identity', createElement('span', '', `cluster ${status.clusterId} · ${status.site}`),
    ` · ${[uptime, ...status.roles].join(' · ')}`);
  const lines = status.warnings.map(({code, text}) => createElement('p', '', text, ' ', createRunbookLink(code, 'Remedy')));
  if (lines.length === 0) {
    lines.push(createElement('p', '', `All ${status.roster.length} servers are in this view, and sends are accepted.`));
  }
  const severity = status.warnings.some((warning) => warning.critical) ? 'error' : 'warning';
  updateContent('summary', ...lines).className = status.warnings.length === 0 ? 'ok' : severity;
}

/** @type {(status: Status, previous: ?Status) => void} */
function renderTiles(status, previous) {
  const {store, delivery} = status.latency;
  const slowest = status.slowestSubscriptions.find((subscription) => !subscription.replaying)?.lagMillis ?? null;
  const backlogCount = status.sites.reduce((sum, site) => sum + site.backlogCount, 0);
  const tiles = [
    ['Delivery p99', formatLatency(delivery.p99Millis), 'limit 1 s', classifyLatency(delivery.p99Millis)],
    ['Store p99', formatLatency(store.p99Millis), 'send to two disks', classifyLatency(store.p99Millis)],
    ['Subscription lag', formatLatency(slowest), 'slowest live one', classifyLatency(slowest)],
    ['Admitted', `${formatBytes(status.admission.admittedBytesPerSecond)}/s`, `${formatCount(status.admission.waitingProducerCount)} producers wait`, ''],
    ['Delivered', formatRate(status, previous, (sample) => sample.deliveredCount, formatCount), `${formatCount(status.deliveredCount)} in all`, ''],
    ['Not yet stable', formatCount(Math.max(0, status.deliveredCount - status.stableCount)), 'kept for others', ''],
    ['Held', formatCount(status.heldCount), 'received, waiting', ''],
    ['Backlog', formatCount(backlogCount), 'not yet delivered', ''],
  ];
  updateContent('tiles', ...tiles.map(([title, value, detail, state]) =>
    createElement('div', `tile ${state}`, createElement('div', '', title),
      createElement('strong', '', value), createElement('div', 'muted', detail))));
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
      shapes.unshift(createShape('line', {class: `${site.state} ${site.direct ? '' : 'relayed'}`, x1: center.x, y1: center.y, x2: x, y2: y}));
    }
    shapes.push(
      createShape('circle', {class: site.state, cx: x, cy: y, r: radius}),
      createShape('text', {x, y}, remoteCount > 8 ? `${site.memberCount}` : `${site.memberCount}/${site.serverCount}`),
      createShape('text', {class: 'label', x, y: y + radius + 12}, site.site));
  }
  // Up to two remote sites lie on a horizontal line with the local one.
  updateContent('map', ...shapes).setAttribute('viewBox', remoteCount > 2 ? '0 0 420 340' : '0 115 420 105');
}

/** @type {(status: Status, previous: ?Status, sites: SiteRow[]) => void} */
function renderSites(status, previous, sites) {
  /** @type {(site: string, counter: 'sentBytes' | 'receivedBytes') => string} */
  const formatTraffic = (site, counter) => formatRate(status, previous, (sample) =>
    sample.traffic.links.reduce((sum, link) => sum + (link.site === site ? link[counter] : 0), 0), formatBytes);
  /** @type {(site: Site) => string} */
  const formatPath = (site) => {
    if (site.site === status.site) return 'local';
    if (site.stalled) return 'connects, no data';
    if (!site.reachable) {
      const seconds = site.unreachableSeconds ?? 0;
      return site.unreachableSinceStart
        ? `none for at least ${formatDuration(seconds)}`
        : `none since ${formatPastTime(seconds)}`;
    }
    if (site.direct) return 'direct';
    return site.relays.length > 2 ? `via ${site.relays.length} sites` : `via ${site.relays.join(' or ') || 'other sites'}`;
  };
  /** @type {(site: SiteRow) => string} */
  const formatLocalBacklog = (site) => {
    if (!site.reachable) return site.backlogCount === 0 ? 'unknown' : `at least ${formatCount(site.backlogCount)}`;
    return formatBacklog(site);
  };
  /** @type {(site: Site) => string} */
  const formatRemoteBacklog = (site) => {
    const [furthest] = status.neighbors.filter((neighbor) => neighbor.site === site.site)
      .sort((first, second) => second.backlogCount - first.backlogCount);
    if (furthest !== undefined) return formatBacklog(furthest);
    if (site.owedBytes === null) return 'unknown';
    if (site.owedBytes === 0) return 'level';
    return `${formatBytes(site.owedBytes)} · ${site.mergeSeconds === null ? 'time unknown' : formatDuration(site.mergeSeconds)}`;
  };
  updateContent('sites', createTable(
    ['Site', 'Path', 'In view', 'Backlog here', 'Backlog there', 'Received', 'Sent'],
    sites.map((site) => [
      site.site,
      createElement('span', `badge ${site.state}`, formatPath(site)),
      `${site.memberCount} of ${site.serverCount}`,
      formatLocalBacklog(site),
      formatRemoteBacklog(site),
      formatTraffic(site.site, 'receivedBytes'),
      formatTraffic(site.site, 'sentBytes'),
    ])));
}

/** @type {(status: Status) => void} */
function renderNeighbors({neighbors}) {
  const rows = [...neighbors]
    .sort((first, second) => second.backlogCount - first.backlogCount
      || (second.deliveryP99Millis ?? 0) - (first.deliveryP99Millis ?? 0))
    .slice(0, MAX_NEIGHBOR_ROWS)
    .map((neighbor) => [neighbor.id, createLatencyBadge(neighbor.deliveryP99Millis), formatBacklog(neighbor)]);
  updateContent('neighbors', rows.length === 0 ? '' : createTable(['Server', 'p99 up to', 'Backlog'], rows),
    createElement('span', 'muted', `${neighbors.length} linked to this server`));
}

/** @type {(status: Status) => void} */
function renderSubscriptions({slowestSubscriptions, clients}) {
  const rows = slowestSubscriptions.slice(0, MAX_SUBSCRIPTION_ROWS).map((subscription) => [
    subscription.durableName || subscription.client,
    subscription.filters.join(', ') || '#',
    subscription.replaying
      ? createElement('span', 'badge', `replay, ${formatLatency(subscription.lagMillis)}`)
      : createLatencyBadge(subscription.lagMillis),
  ]);
  updateContent('subscriptions', rows.length === 0 ? '' : createTable(['Subscriber', 'Filters', 'Lag'], rows),
    createElement('span', 'muted', `${formatCount(clients.subscriptionCount)} open at this server`));
}

/** @type {(status: Status) => void} */
function renderComponents(status) {
  const members = new Set(status.view.members);
  const outside = status.roster.map((server) => server.name).filter((name) => !members.has(name));
  updateContent('components',
    createElement('h3', '', 'This component, view ', createElement('code', '', status.view.id)),
    createBadges(status.view.members, 'ok'),
    createElement('h3', '', 'In other components, catching up, or down'),
    createBadges(outside, 'error'));
}

/** @type {(status: Status) => void} */
function renderLog({log, stabilityBlockers}) {
  const bar = createShape('svg', {class: 'bar', role: 'img', 'aria-label': 'Used and pinned share of the budget'});
  bar.append(
    createShape('rect', {class: 'reclaimable', height: '100%', width: `${(100 * log.usedBytes) / log.budgetBytes}%`}),
    createShape('rect', {class: 'pinned', height: '100%', width: `${(100 * log.pinnedBytes) / log.budgetBytes}%`}));
  let forecast = 'not filling';
  if (log.secondsUntilFull !== null) forecast = log.secondsUntilFull === 0 ? 'full now' : formatDuration(log.secondsUntilFull);
  /** @type {[string, Content][]} */
  const entries = [
    ['Used', `${formatBytes(log.usedBytes)} of ${formatBytes(log.budgetBytes)}`],
    ['Pinned', (log.pinnedBytesComplete ? '' : 'at least ') + formatBytes(log.pinnedBytes)],
    ['Full in', forecast],
    ['Under-replicated', formatBytes(log.underReplicatedBytes) + (log.custodyAudited ? '' : ' so far')],
    ['Damaged', createBadges(log.damaged, 'error')],
    ['Pinned by', createBadges(log.pinnedBy, '')],
    ['Stability waits for', createBadges(stabilityBlockers, '')],
  ];
  updateContent('log', bar, createElement('dl', '',
    ...entries.flatMap(([term, value]) => [createElement('dt', '', term), createElement('dd', '', value)])));
}

/** @type {(status: Status) => void} */
function renderHeld(status) {
  const levelSites = status.sites.filter((site) => site.catchUpSeconds === 0).map((site) => site.site);
  const lasting = status.held.filter((held) => !levelSites.includes(held.site));
  const largest = lasting.sort((first, second) => second.count - first.count).slice(0, MAX_HELD_ROWS);
  const omittedCount = lasting.length - largest.length;
  updateContent('held',
    largest.length === 0
      ? createElement('span', 'muted', 'No message is held for over a second.')
      : createTable(['From site', 'Messages', 'Reason', 'Waiting for', 'Known holders'], largest.map((held) => [
        held.site,
        formatCount(held.count),
        createRunbookLink(held.reason, HELD_REASONS[held.reason] ?? held.reason),
        createElement('code', '', held.waitingFor),
        createBadges(held.holders, ''),
      ])),
    omittedCount > 0 ? `${omittedCount} more streams are in the JSON status.` : '');
}

const main = /** @type {HTMLElement} */ (document.querySelector('main'));
let answeredAtMillis = Date.now();
let failure = '';

/** Runs by a timer of its own, since a request to a paused server takes until its timeout. */
function renderStaleness() {
  const ageMillis = Date.now() - answeredAtMillis;
  if (failure !== '' || ageMillis > STALE_AFTER_MILLIS) {
    const age = document.getElementById('tiles')?.hasChildNodes()
      ? ` The values below are ${formatDuration(ageMillis / 1000)} old.`
      : '';
    updateContent('summary', createElement('p', '', `This server does not answer${failure}.${age}`)).className = 'error';
    main.classList.add('stale');
  }
}

/** @type {(previous: ?Status) => Promise<void>} */
async function pollStatus(previous) {
  let latest = previous;
  try {
    /** @type {Status} */
    const status = await (await fetchResource('status', REQUEST_TIMEOUT_MILLIS)).json();
    const sites = computeSiteRows(status);
    renderHeader(status);
    renderTiles(status, previous);
    renderMap(status, sites);
    renderSites(status, previous, sites);
    renderNeighbors(status);
    renderComponents(status);
    renderLog(status);
    renderSubscriptions(status);
    renderHeld(status);
    main.classList.remove('stale');
    answeredAtMillis = Date.now();
    failure = '';
    latest = status;
  } catch (error) {
    failure = ` (${error instanceof Error ? error.message : error})`;
    renderStaleness();
  }
  setTimeout(() => pollStatus(latest), POLL_INTERVAL_MILLIS);
}

setInterval(renderStaleness, POLL_INTERVAL_MILLIS);
pollStatus(null);
