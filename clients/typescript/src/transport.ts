import { MeridelError } from "./errors.js";
import { encodeBase64 } from "./model.js";

export const FIRST_ATTEMPT_MILLIS = 5000;
const RETRY_DELAY_MILLIS = 250;

export const FAILOVER_REASONS = new Set([
  "unavailable",
  "limit_exceeded",
  "catching_up",
  "no_second_server",
  "disk_full",
  "draining",
  "retired",
]);

export interface Credentials {
  user: string;
  password: string;
}

export function waitBeforeRetry(): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MILLIS));
}

export function convertNetworkError(server: string, error: unknown): MeridelError {
  if (error instanceof MeridelError) {
    return error;
  }
  const cause = error instanceof Error && error.cause !== undefined ? error.cause : error;
  return new MeridelError("unavailable", `${server}: ${cause}`);
}

/** Uses one server until it fails, and then the next in the list. */
export class Transport {
  readonly #scheme: string;
  readonly #headers: Record<string, string> = {};
  #serverIndex = 0;

  constructor(
    readonly servers: string[],
    credentials: Credentials | undefined,
  ) {
    if (servers.length === 0 || servers.some((server) => server.includes("/"))) {
      throw new RangeError(`servers must be one or more HOST:PORT, not [${servers}]`);
    }
    this.#scheme = credentials ? "https" : "http";
    if (credentials) {
      const login = new TextEncoder().encode(`${credentials.user}:${credentials.password}`);
      this.#headers.Authorization = `Basic ${encodeBase64(login)}`;
    }
  }

  getServer(): string {
    return this.servers[this.#serverIndex] as string;
  }

  leaveServer(server: string): void {
    if (this.getServer() === server) {
      this.#serverIndex = (this.#serverIndex + 1) % this.servers.length;
    }
  }

  /** Calls `attempt` with a server and a timeout, which doubles once all servers failed. */
  async runWithFailover<T>(
    attempt: (server: string, timeoutMillis: number) => Promise<T>,
    deadline: number,
  ): Promise<T> {
    for (let timeoutMillis = FIRST_ATTEMPT_MILLIS; ; timeoutMillis *= 2) {
      for (const _ of this.servers) {
        const server = this.getServer();
        try {
          const remainingMillis = Math.ceil(deadline - performance.now());
          return await attempt(server, Math.max(1, Math.min(timeoutMillis, remainingMillis)));
        } catch (error) {
          if (!(error instanceof MeridelError && FAILOVER_REASONS.has(error.reason))) {
            throw error;
          }
          this.leaveServer(server);
          if (performance.now() + RETRY_DELAY_MILLIS >= deadline) {
            throw error;
          }
        }
      }
      await waitBeforeRetry();
    }
  }

  /** Sends GET if `body` is undefined, and otherwise POST. */
  async requestJson<T>(
    server: string,
    path: string,
    body: unknown,
    timeoutMillis: number,
  ): Promise<T> {
    const content = body === undefined ? {} : { method: "POST", body: JSON.stringify(body) };
    try {
      const signal = AbortSignal.timeout(timeoutMillis);
      return await (await this.sendRequest(server, path, {}, { ...content, signal })).json();
    } catch (error) {
      throw convertNetworkError(server, error);
    }
  }

  /** Throws the API's error unless the response has an answer or outcomes. */
  async sendRequest(
    server: string,
    path: string,
    headers: Record<string, string>,
    request: RequestInit,
  ): Promise<Response> {
    const response = await fetch(`${this.#scheme}://${server}${path}`, {
      ...request,
      headers: { ...this.#headers, ...headers },
      credentials: "omit",
    });
    if (response.status === 200 || response.status === 409) {
      return response;
    }
    const content = await response.text();
    if (!response.headers.get("Content-Type")?.startsWith("application/json")) {
      throw new MeridelError("unavailable", `${server}: status ${response.status}`);
    }
    const { reason, detail } = JSON.parse(content);
    throw new MeridelError(reason, detail);
  }
}
