/** Runs the JSON commands of HttpClientsTest, one a line, and prints answers and events. */
import { createInterface } from "node:readline";
import { Client, findConflicts, MeridelError } from "meridel";

const client = new Client(process.argv[2] ?? "");

/** @param {object} fields */
function printLine(fields) {
  console.log(JSON.stringify(fields));
}

/** @param {import("meridel").Subscription} subscription */
async function printEvents(subscription) {
  for await (const event of subscription) {
    if (event.type === "message") {
      printLine({ event: "message", payload: Buffer.from(event.payload).toString("latin1") });
    } else if (event.type === "view") {
      printLine({ event: "view", kind: event.kind, id: event.id });
    }
  }
}

/**
 * @param {string} line
 * @returns {Promise<unknown>}
 */
async function runCommand(line) {
  const command = JSON.parse(line);
  switch (command.name) {
    case "publish": {
      const payload = command.bytes ? Uint8Array.from(command.bytes) : command.payload;
      return client.publish({ subject: command.subject, payload, retain: command.retain });
    }
    case "subscribe":
      printEvents(await client.subscribe(command.filter, { start: command.start, views: true }));
      return true;
    case "findConflicts":
      return [
        ...findConflicts(await client.getRetainedState("#", [command.after])).values(),
      ].flat();
    case "compareTokens":
      return client.compareTokens(command.first, command.second);
    case "awaitStable":
      return client.awaitStable(command.token, command.millis);
    case "setTimeout":
      client.timeoutMillis = command.millis;
      return true;
    default:
      throw new Error(`unknown command ${line}`);
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  try {
    printLine({ answer: await runCommand(line) });
  } catch (error) {
    if (!(error instanceof MeridelError)) {
      throw error;
    }
    printLine({ answer: { error: error.name, reason: error.reason } });
  }
}
client.close();
