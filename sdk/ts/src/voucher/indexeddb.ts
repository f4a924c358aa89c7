import { throwIfAborted } from "../stop.js";
import { unlessAborted, within } from "../time.js";
import { STORE_TIMEOUT_MS, type Store } from "./store.js";

const TABLE = "records";

function openDatabase(name: string): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(name, 1);
    request.onupgradeneeded = () => request.result.createObjectStore(TABLE);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

type Ask<T> = (table: IDBObjectStore) => IDBRequest<T>;

/** Each call has its own connection, so that none is left dead if the browser closes one, or blocks another tab. */
async function run<T>(database: string, mode: IDBTransactionMode, signal: AbortSignal, ask: Ask<T>): Promise<T> {
  const connection = await openDatabase(database);
  return new Promise<T>((resolve, reject) => {
    throwIfAborted(signal);
    const transaction = connection.transaction(TABLE, mode, { durability: "strict" });
    const request = ask(transaction.objectStore(TABLE));
    transaction.oncomplete = () => (request.error ? reject(request.error) : resolve(request.result));
    transaction.onabort = () => reject(transaction.error);
    // Otherwise it holds its lock until this tab next runs, and a phone may suspend the tab first.
    transaction.commit?.(); // which Safari has from version 15
  }).finally(() => connection.close());
}

/**
 * A store in a browser, which the tabs of one origin share as devices share any store. A browser may
 * delete it, so call `navigator.storage.persist()`, and back it up with `syncWith`.
 */
export function browserStore(database = "keelstone-vouchers"): Store {
  const transact = <T>(mode: IDBTransactionMode, parent: AbortSignal | undefined, ask: Ask<T>) =>
    within(STORE_TIMEOUT_MS, parent, (signal) => unlessAborted(run(database, mode, signal, ask), signal));
  return {
    put: async (account, name, data, signal) =>
      void (await transact("readwrite", signal, (table) => table.put(Uint8Array.from(data), [account, name]))),
    get: (account, name, signal) =>
      transact<Uint8Array | undefined>("readonly", signal, (table) => table.get([account, name])),
    async list(account, signal) {
      const all = IDBKeyRange.bound([account], [account, []]); // an array sorts after every string
      const keys = await transact("readonly", signal, (table) => table.getAllKeys(all));
      return keys.map((key) => (key as [string, string])[1]);
    },
    delete: (account, name, signal) => transact("readwrite", signal, (table) => table.delete([account, name])),
  };
}
