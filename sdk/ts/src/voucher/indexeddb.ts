import type { Store } from "./store.js";

const TABLE = "records";

function openDatabase(name: string): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(name, 1);
    request.onupgradeneeded = () => request.result.createObjectStore(TABLE);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/**
 * A store in a browser, which the tabs of one origin share as devices share any store. A browser may
 * delete it, so call `navigator.storage.persist()`, and back it up with `syncWith`.
 */
export function browserStore(database = "keelstone-vouchers"): Store {
  // Each call has its own connection, so that none is left dead if the browser closes one, or blocks another tab.
  async function transact<T>(mode: IDBTransactionMode, ask: (table: IDBObjectStore) => IDBRequest<T>): Promise<T> {
    const connection = await openDatabase(database);
    return new Promise<T>((resolve, reject) => {
      const transaction = connection.transaction(TABLE, mode, { durability: "strict" });
      const request = ask(transaction.objectStore(TABLE));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
    }).finally(() => connection.close());
  }
  return {
    put: async (account, name, data) =>
      void (await transact("readwrite", (table) => table.put(Uint8Array.from(data), [account, name]))),
    get: (account, name) => transact<Uint8Array | undefined>("readonly", (table) => table.get([account, name])),
    async list(account) {
      const all = IDBKeyRange.bound([account], [account, []]); // an array sorts after every string
      const keys = await transact("readonly", (table) => table.getAllKeys(all));
      return keys.map((key) => (key as [string, string])[1]);
    },
    delete: (account, name) => transact("readwrite", (table) => table.delete([account, name])),
  };
}
