import { Client, parseNetwork } from "@keelstone/sdk";
import { render } from "preact";
import { App, Masthead } from "./app.js";
import { Banner } from "./banner.js";
import { sentence } from "./format.js";

const RETRY_MS = 2000;
const LOAD_TIMEOUT_MS = 8000;
const root = document.getElementById("app") as HTMLElement;

async function start(): Promise<void> {
  try {
    const response = await fetch("explorer/network.json", { signal: AbortSignal.timeout(LOAD_TIMEOUT_MS) });
    const network = parseNetwork(await response.text());
    const gateways = [new URL(".", location.href).href];
    render(<App client={new Client(network, { gateways })} />, root);
  } catch (error) {
    render(
      <>
        <Masthead condition="unreachable" />
        <Banner tone="bad" title="The explorer cannot start">
          {sentence(error)} It keeps trying.
        </Banner>
      </>,
      root,
    );
    setTimeout(start, RETRY_MS);
  }
}

render(<Masthead condition="connecting" />, root);
void start();
