import { BlockList, isIP } from "node:net";

export interface ProxySettings {
  readonly httpsProxy: string;
  readonly noProxy: string;
}

/**
 * Reads the proxy settings by Go's rules, so that both SDKs and the command line agree. undici knows no ranges of
 * addresses, so each gateway in an exempt range is listed by itself.
 */
export function proxyFor(gateways: readonly string[], env: NodeJS.ProcessEnv = process.env): ProxySettings | undefined {
  const proxy = env.HTTPS_PROXY || env.https_proxy;
  if (!proxy) return undefined;
  const exempt = (env.NO_PROXY || env.no_proxy || "").split(",");
  const names: string[] = [];
  const ranges = new BlockList();
  for (const entry of exempt.map((text) => text.trim()).filter(Boolean)) {
    const [address = "", bits] = entry.split("/");
    if (bits === undefined) names.push(entry);
    else if (isIP(address) && /^\d+$/.test(bits) && Number(bits) <= (isIP(address) === 4 ? 32 : 128)) {
      ranges.addSubnet(address, Number(bits), familyOf(address));
    }
  }
  const inRanges = gateways
    .map((url) => new URL(url).hostname)
    .filter((host) => {
      const address = host.replace(/^\[|\]$/g, "");
      return isIP(address) && ranges.check(address, familyOf(address));
    });
  return {
    // undici knows only one name for SOCKS. Under either, the proxy resolves the gateway's name.
    httpsProxy: proxy.includes("://") ? proxy.replace(/^socks5h:/i, "socks5:") : `http://${proxy}`,
    noProxy: names.includes("*") ? "*" : [...names, ...inRanges].join(","),
  };
}

const familyOf = (address: string) => (isIP(address) === 4 ? "ipv4" : "ipv6");
