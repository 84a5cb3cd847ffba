import { CausalContext } from "./context.js";
import {
  decodeMessage,
  encodeMessage,
  type Order,
  type OutgoingMessage,
  type ReceivedMessage,
  type RetainedState,
  type Stored,
} from "./model.js";
import { Publisher } from "./publisher.js";
import { Subscription } from "./subscription.js";
import { type Credentials, Transport } from "./transport.js";

const MAX_CONTEXT_TOKEN_COUNT = 16;

export interface ClientOptions {
  /** Selects HTTPS. The runtime must trust the cluster's CA. */
  credentials?: Credentials;
  /** Bounds each call. The default is 30,000. */
  timeoutMillis?: number;
}

export interface SubscriptionOptions {
  /** `earliest`, `latest`, `state`, an ISO 8601 time or a cursor. */
  start: string;
  views?: boolean;
}

/** Whatever a client has received or published precedes what it publishes next. */
export class Client {
  timeoutMillis: number;
  readonly #transport: Transport;
  readonly #context = new CausalContext();
  readonly #publisher: Publisher;
  readonly #subscriptions = new Set<Subscription>();

  /** `servers` are `http` addresses as HOST:PORT, those of the app's own site first. */
  constructor(servers: string | string[], options: ClientOptions = {}) {
    const addresses = typeof servers === "string" ? servers.split(",") : [...servers];
    this.timeoutMillis = options.timeoutMillis ?? 30_000;
    this.#transport = new Transport(addresses, options.credentials);
    this.#publisher = new Publisher(this.#transport, this.#context);
  }

  /** Rejects with a `RefusedError` or an `OutcomeUnknownError` unless the message is stored. */
  async publish(message: OutgoingMessage): Promise<Stored> {
    return (await this.publishBatch([message]))[0] as Stored;
  }

  /** Publishes `messages` in order, in one request. */
  publishBatch(messages: OutgoingMessage[]): Promise<Stored[]> {
    return this.#publisher.publish(messages.map(encodeMessage), this.timeoutMillis);
  }

  /** Resends the messages of an `OutcomeUnknownError`, and returns their outcomes. */
  flush(): Promise<Stored[]> {
    return this.#publisher.flush(this.timeoutMillis);
  }

  /** Stops resending. Those messages may still be delivered, even after later ones. */
  discardUnresolved(): Promise<void> {
    return this.#publisher.discardUnresolved();
  }

  async subscribe(filters: string | string[], options: SubscriptionOptions): Promise<Subscription> {
    await this.#compactContext();
    const query = createQuery({
      subject: filters,
      from: options.start,
      views: String(options.views ?? false),
    });
    const subscription: Subscription = new Subscription(this.#transport, this.#context, query, () =>
      this.#subscriptions.delete(subscription),
    );
    this.#subscriptions.add(subscription);
    await subscription.open(performance.now() + this.timeoutMillis).catch((error) => {
      subscription.close();
      throw error;
    });
    if (isCursor(options.start)) {
      this.#context.setToken(options.start, options.start);
    }
    return subscription;
  }

  /** Reads the retained values, once the server has delivered the tokens in `after`. */
  async getRetainedState(filters: string | string[], after: string[] = []): Promise<RetainedState> {
    await this.#compactContext();
    const { messages, cursor } = await this.#requestJson<{
      messages: ReceivedMessage[];
      cursor: string;
    }>(`/v1/retained?${createQuery({ subject: filters, after })}`);
    this.#context.setToken(cursor, cursor);
    return { messages: messages.map(decodeMessage), cursor };
  }

  async compareTokens(first: string, second: string): Promise<Order> {
    return (await this.#requestJson<{ order: Order }>("/v1/tokens/compare", { first, second }))
      .order;
  }

  /** Returns whether every server has the token's messages within `timeoutMillis`. */
  async awaitStable(token: string, timeoutMillis: number): Promise<boolean> {
    const deadline = performance.now() + timeoutMillis;
    do {
      const waitMillis = Math.min(1000, Math.max(1, Math.ceil(deadline - performance.now())));
      const path = `/v1/tokens/await-stable?timeoutMillis=${waitMillis}`;
      if ((await this.#requestJson<{ stable: boolean }>(path, { token })).stable) {
        return true;
      }
    } while (performance.now() < deadline);
    return false;
  }

  /** Ends the subscriptions. Call `flush` first if a message has no outcome. */
  close(): void {
    for (const subscription of this.#subscriptions) {
      subscription.close();
    }
  }

  #requestJson<T>(path: string, body?: unknown): Promise<T> {
    return this.#transport.runWithFailover(
      (server, timeoutMillis) => this.#transport.requestJson<T>(server, path, body, timeoutMillis),
      performance.now() + this.timeoutMillis,
    );
  }

  /** Bounds the context of a client that only reads. */
  async #compactContext(): Promise<void> {
    const tokens = this.#context.listTokens();
    if (tokens.length > MAX_CONTEXT_TOKEN_COUNT) {
      const { token } = await this.#requestJson<{ token: string }>("/v1/tokens/join", { tokens });
      this.#context.replaceTokens(tokens, token);
    }
  }
}

/** A time has a colon, and a token has none. */
function isCursor(start: string): boolean {
  return !["earliest", "latest", "state"].includes(start) && !start.includes(":");
}

function createQuery(parameters: Record<string, string | string[]>): URLSearchParams {
  return new URLSearchParams(
    Object.entries(parameters).flatMap(([name, values]) =>
      [values].flat().map((value) => [name, value]),
    ),
  );
}
