import { createHash } from "node:crypto";
import { createServer, type Socket } from "node:net";
import { describe, test } from "node:test";
import { fileURLToPath } from "node:url";
import { listenTwice, run } from "./network.js";

const program = fileURLToPath(new URL("closing.ts", import.meta.url));

/** Each takes a connection, and calls `stuck` once the client waits for something that will not come. */
function mute(socket: Socket, stuck: () => void): void {
  socket.on("data", stuck);
}

function muteAfterUpgrade(socket: Socket, stuck: () => void): void {
  socket.once("data", (request) => {
    const key = /sec-websocket-key: (\S+)/i.exec(String(request))?.[1];
    if (!key) return;
    const accept = createHash("sha1").update(`${key}258EAFA5-E914-47DA-95CA-C5AB0DC85B11`).digest("base64");
    socket.write("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n");
    socket.write(`Sec-WebSocket-Accept: ${accept}\r\nSec-WebSocket-Protocol: keelstone.v1\r\n\r\n`);
    mute(socket, stuck);
  });
}

const cases = [
  ["client", "a TLS handshake", "https", mute],
  ["client", "a request", "http", mute],
  ["client", "an open stream", "http", muteAfterUpgrade],
  ["stream", "an upgrade", "http", mute],
  ["stream", "an open stream", "http", muteAfterUpgrade],
] as const;

describe("Node exits", { concurrency: true }, () => {
  for (const [closed, unanswered, scheme, serve] of cases) {
    test(`once the ${closed} is closed, though ${unanswered} has no answer`, async (t) => {
      const gateway = createServer((socket) =>
        serve(
          socket.on("error", () => {}),
          () => running.child.stdin?.end(),
        ),
      );
      const { front, own } = await listenTwice(gateway);
      t.after(() => [gateway.close(), front.close()]);
      const running = run(process.execPath, ["--import", "tsx", program, `${scheme}://127.0.0.1:${own}`, closed]);
      await running;
    });
  }
});
