import type { CausalContext } from "./context.js";
import { MeridelError } from "./errors.js";
import {
  decodeMessage,
  type Event,
  type Message,
  type Notice,
  type ReceivedMessage,
  type View,
} from "./model.js";
import {
  convertNetworkError,
  FAILOVER_REASONS,
  FIRST_ATTEMPT_MILLIS,
  type Transport,
  waitBeforeRetry,
} from "./transport.js";

/** Bounds the reconnections when each listed server advises a move. */
const MIN_MILLIS_BEFORE_MOVE = 10_000;

const RECENT_VIEW_COUNT = 4;

type ServerEvent =
  | ReceivedMessage
  | View
  | Notice
  | { type: "move"; cursor?: undefined }
  | { type: "error"; reason: string; detail: string; cursor?: undefined };

/** A stream of events that continues at another server when its own fails. */
export class Subscription implements AsyncIterable<Event> {
  readonly #transport: Transport;
  readonly #context: CausalContext;
  readonly #query: URLSearchParams;
  readonly #onClose: () => void;
  readonly #id = Math.random().toString(36).slice(2);
  readonly #events = this.#readWithFailover();
  #openingEvent: Event | undefined;
  #cursor: string | undefined;
  #recentViews: string[] = [];
  #request = new AbortController();
  #closed = false;

  constructor(
    transport: Transport,
    context: CausalContext,
    query: URLSearchParams,
    onClose: () => void,
  ) {
    this.#transport = transport;
    this.#context = context;
    this.#query = query;
    this.#onClose = onClose;
    query.set("subscriberId", this.#id);
  }

  /** Resolves once a server has answered, which fixes a start at the latest message. */
  async open(deadline: number): Promise<void> {
    for (;;) {
      const { value: event } = await this.#events.next();
      if (event?.type !== "waiting" || !event.unreachable) {
        this.#openingEvent = event;
        return;
      }
      if (performance.now() >= deadline) {
        throw new MeridelError("unavailable", event.reason);
      }
    }
  }

  /** Leaving the loop closes the subscription. */
  async *[Symbol.asyncIterator](): AsyncIterator<Event> {
    try {
      for (;;) {
        const event = this.#openingEvent ?? (await this.#events.next()).value;
        this.#openingEvent = undefined;
        if (!event || this.#closed) {
          return;
        }
        if (event.cursor) {
          this.#context.setToken(this.#id, event.cursor);
        }
        yield event;
      }
    } finally {
      this.close();
    }
  }

  close(): void {
    this.#closed = true;
    this.#request.abort();
    this.#onClose();
  }

  async *#readWithFailover(): AsyncGenerator<Event, undefined> {
    let failureCount = 0;
    const trimmedServers = new Set<string>();
    while (!this.#closed) {
      const server = this.#transport.getServer();
      try {
        for await (const event of this.#readFromServer(server)) {
          failureCount = 0;
          if (event.type === "message") {
            trimmedServers.clear();
          }
          yield event;
        }
        this.#transport.leaveServer(server);
      } catch (cause) {
        if (this.#closed) {
          return;
        }
        const error = convertNetworkError(server, cause);
        // A second refusal means that each other server has had its turn.
        if (error.reason === "cursor_trimmed" && !trimmedServers.has(server)) {
          trimmedServers.add(server);
        } else if (!FAILOVER_REASONS.has(error.reason)) {
          throw error;
        }
        this.#transport.leaveServer(server);
        if (++failureCount % this.#transport.servers.length === 0) {
          yield { type: "waiting", reason: error.message, unreachable: true };
          await waitBeforeRetry();
        }
      }
    }
  }

  /** Ends when the server advises a move. */
  async *#readFromServer(server: string): AsyncGenerator<Event> {
    const openedAt = performance.now();
    const stateValues: Message[] = [];
    for await (const event of this.#readStream(server)) {
      if (event.type === "error") {
        throw new MeridelError(event.reason, event.detail);
      }
      if (event.type === "move") {
        const hasChoice = this.#transport.servers.length > 1;
        if (hasChoice && performance.now() - openedAt > MIN_MILLIS_BEFORE_MOVE) {
          return;
        }
        continue;
      }
      if (event.type === "message" && !event.cursor) {
        // A stream that breaks inside the state starts it again.
        stateValues.push(decodeMessage(event));
        continue;
      }
      this.#cursor = event.cursor ?? this.#cursor;
      if (stateValues.length > 0 && event.cursor) {
        this.#context.setToken(this.#id, event.cursor);
        yield* stateValues.splice(0);
      }
      if (event.type === "view") {
        // A resumed stream repeats the view at its cursor.
        const key = `${event.kind} ${event.id}`;
        if (this.#recentViews.includes(key)) {
          continue;
        }
        this.#recentViews = [...this.#recentViews, key].slice(-RECENT_VIEW_COUNT);
      }
      yield event.type === "message" ? decodeMessage(event) : event;
    }
  }

  /** Yields the data of each server-sent event, with its id as `cursor`. It ends only by throwing. */
  async *#readStream(server: string): AsyncGenerator<ServerEvent> {
    const request = new AbortController();
    this.#request = request;
    // The timeout covers only the wait for the server, and not the app's handling of an event.
    const awaitServer = <T>(answer: Promise<T>): Promise<T> => {
      const timer = setTimeout(() => request.abort(), FIRST_ATTEMPT_MILLIS);
      return answer.finally(() => clearTimeout(timer));
    };
    const headers: Record<string, string> = this.#cursor ? { "Last-Event-ID": this.#cursor } : {};
    const path = `/v1/messages?${this.#query}`;
    try {
      const response = await awaitServer(
        this.#transport.sendRequest(server, path, headers, { signal: request.signal }),
      );
      const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
      let partialLine = "";
      let values = new Map<string, string>();
      while (reader) {
        const { value: text } = await awaitServer(reader.read());
        if (text === undefined) {
          break;
        }
        const lines = text.split("\n");
        lines[0] = partialLine + lines[0];
        partialLine = lines.pop() ?? "";
        for (const line of lines) {
          const data = values.get("data");
          if (line !== "") {
            const colonIndex = line.indexOf(":");
            values.set(line.slice(0, colonIndex), line.slice(colonIndex + 2));
          } else if (data !== undefined) {
            yield { ...JSON.parse(data), cursor: values.get("id") };
            values = new Map();
          }
        }
      }
      throw new MeridelError("unavailable", `${server} ended the stream`);
    } finally {
      request.abort();
    }
  }
}
