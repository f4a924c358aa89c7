import { bounded } from "../bounded.js";
import { within } from "../time.js";
import { MAX_SIZE } from "./terms.js";

/**
 * Keeps wallets' encrypted records. It can lose or withhold vouchers, but can neither read nor spend them.
 * Its methods may be called at the same time. In a database it is one table, with the key (account, name).
 *
 * Accounts and names are up to 80 lower-case letters and digits. Whoever knows an account can delete its
 * records, so keep it out of logs.
 */
export interface Store {
  /** Adds or replaces a record, whole. It resolves once that would survive a power cut. */
  put(account: string, name: string, data: Uint8Array, signal?: AbortSignal): Promise<void>;
  get(account: string, name: string, signal?: AbortSignal): Promise<Uint8Array | undefined>;
  /** The names of an account's records, in any order. */
  list(account: string, signal?: AbortSignal): Promise<string[]>;
  /** Removes a record, if it is there. That need not be durable. */
  delete(account: string, name: string, signal?: AbortSignal): Promise<void>;
}

export interface HttpStoreOptions {
  /** Sent as a bearer token. */
  readonly token?: string;
  readonly fetch?: typeof fetch;
}

export const STORE_TIMEOUT_MS = 30_000;
const MAX_RECORD_BYTES = MAX_SIZE + 28; // with AES-GCM's nonce and tag
const MAX_LIST_BYTES = 448 << 20; // seven million names, so that an earlier release's full store opens and is packed

/** A store on a server, such as the wallet maker's, which runs the Go package's StoreHandler. */
export function httpStore(url: string, { token, fetch: send }: HttpStoreOptions = {}): Store {
  const call = (method: string, account: string, name: string, parent?: AbortSignal, data?: Uint8Array) =>
    within(STORE_TIMEOUT_MS, parent, async (signal) => {
      const response = await (send ?? fetch)(`${url.replace(/\/$/, "")}/${name}`, {
        method,
        // The account is not in the URL, which proxies log. So all accounts share the URLs, and none may be cached.
        headers: { "Keelstone-Account": account, ...(token && { Authorization: `Bearer ${token}` }) },
        cache: "no-store",
        redirect: "error", // one would pass the account on, and may turn a PUT into a GET that succeeds
        body: data && Uint8Array.from(data),
        signal,
      });
      // A wrong URL gives 404 or some page, which must pass neither for an empty wallet nor for a stored record.
      if (response.status === 204) return undefined;
      const binary = response.headers.get("Content-Type") === "application/octet-stream";
      if (response.status === 200 && method === "GET" && binary) {
        const answer = await bounded(response, name ? MAX_RECORD_BYTES : MAX_LIST_BYTES);
        return new Uint8Array(await answer.arrayBuffer());
      }
      throw new Error(`the answer to ${method}, with status ${response.status}, is not that of a working wallet store`);
    });
  return {
    put: async (account, name, data, signal) => void (await call("PUT", account, name, signal, data)),
    get: (account, name, signal) => call("GET", account, name, signal),
    list: async (account, signal) =>
      new TextDecoder().decode(await call("GET", account, "", signal)).match(/\S+/g) ?? [],
    delete: async (account, name, signal) => void (await call("DELETE", account, name, signal)),
  };
}
