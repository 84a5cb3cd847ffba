// @ts-check
// Renders the runbook tables of the operations manual, with an anchor for each code.

import {createElement, fetchResource, updateContent} from './dom.js';

const REQUEST_TIMEOUT_MILLIS = 30_000;

/** @type {(markdown: string) => (Node | string)[]} */
function parseInline(markdown) {
  return markdown.replaceAll(/\[([^\]]*)\]\([^)]*\)/g, '$1').split('`')
    .map((text, index) => (index % 2 === 1 ? createElement('code', '', text) : text));
}

/** @type {(row: string) => HTMLElement} */
function createEntry(row) {
  const [codes, cause, action] = row.split(/(?<!\\)\|/).slice(1).map((cell) => cell.trim());
  const title = createElement('h3', '', ...parseInline(codes));
  for (const code of title.querySelectorAll('code')) code.id = code.textContent ?? '';
  return createElement('article', '', title,
    createElement('p', 'muted', ...parseInline(cause)), createElement('p', '', ...parseInline(action)));
}

const manual = await (await fetchResource('operations.md', REQUEST_TIMEOUT_MILLIS)).text();
updateContent('runbook', ...manual.split(/^## /m).filter((text) => text.startsWith('Runbook')).map((text) => {
  const [title, ...lines] = text.split('\n');
  return createElement('section', '', createElement('h2', '', title),
    ...lines.filter((line) => line.startsWith('| `')).map(createEntry));
}));
const entry = document.getElementById(location.hash.slice(1))?.closest('article');
entry?.classList.add('selected');
entry?.scrollIntoView({block: 'center'});
