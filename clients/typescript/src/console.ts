/** The page console/index.html: it shows the retained state, and marks concurrent values. */
import { Client, findConflicts, type Message, type RetainedState } from "./index.js";

const form = document.querySelector("form") as HTMLFormElement;
const tableBody = document.querySelector("tbody") as HTMLTableSectionElement;
const viewLine = document.querySelector("#view") as HTMLElement;
const problemLine = document.querySelector("#problem") as HTMLElement;
let activeClient: Client | undefined;

function showError(error: unknown): void {
  problemLine.textContent = String(error);
}

function showState(client: Client, state: RetainedState): void {
  const conflicts = findConflicts(state);
  const values = [...state.messages].sort((first, second) =>
    first.subject.localeCompare(second.subject),
  );
  tableBody.replaceChildren();
  for (const value of values) {
    const row = tableBody.insertRow();
    const { subject, payload, site } = value;
    row.insertCell().textContent = subject;
    row.insertCell().textContent =
      typeof payload === "string" ? payload : `${payload.length} bytes`;
    row.insertCell().textContent = site;
    const lastCell = row.insertCell();
    if (conflicts.has(subject)) {
      row.className = "conflict";
      lastCell.append("Conflict ", createKeepButton(client, value));
    }
  }
}

/** The new value follows the state that the client has read, and so replaces all others. */
function createKeepButton(client: Client, { subject, payload }: Message): HTMLButtonElement {
  const button = document.createElement("button");
  button.textContent = "Keep this value";
  button.onclick = () => client.publish({ subject, payload, retain: true }).catch(showError);
  return button;
}

async function followState(client: Client, filter: string): Promise<void> {
  const events = await client.subscribe(filter, { start: "latest", views: true });
  let unreadCursor: string | undefined;
  let reading = false;
  // Changes that arrive during a read share the next one.
  const refreshState = async (): Promise<void> => {
    reading = true;
    try {
      do {
        const after = unreadCursor ? [unreadCursor] : [];
        unreadCursor = undefined;
        const state = await client.getRetainedState(filter, after);
        if (client === activeClient) {
          showState(client, state);
        }
      } while (unreadCursor);
    } finally {
      reading = false;
    }
  };
  for await (const event of events) {
    problemLine.textContent = event.type === "waiting" ? event.reason : "";
    if (event.type === "view" && event.kind === "regular") {
      viewLine.textContent = `Servers in view: ${event.members.join(", ")}`;
    }
    if (event.type !== "waiting") {
      unreadCursor = event.cursor;
      if (!reading) {
        refreshState().catch(showError);
      }
    }
  }
}

form.onsubmit = (event) => {
  event.preventDefault();
  const fields = new FormData(form);
  const getField = (name: string): string => String(fields.get(name));
  const user = getField("user");
  const credentials = user ? { user, password: getField("password") } : undefined;
  activeClient?.close();
  try {
    activeClient = new Client(getField("servers").replaceAll(" ", ""), { credentials });
    followState(activeClient, getField("filter")).catch(showError);
  } catch (error) {
    showError(error);
  }
};
