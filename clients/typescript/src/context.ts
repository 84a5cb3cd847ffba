/** The latest token of each source, such as a subscription, until another token covers it. */
export class CausalContext {
  readonly #tokenBySource = new Map<string, string>();

  setToken(source: string, token: string): void {
    this.#tokenBySource.set(source, token);
  }

  listTokens(): string[] {
    return [...new Set(this.#tokenBySource.values())];
  }

  replaceTokens(covered: string[], covering: string): void {
    for (const [source, token] of this.#tokenBySource) {
      if (covered.includes(token)) {
        this.#tokenBySource.delete(source);
      }
    }
    this.setToken(covering, covering);
  }
}
