// Bundles the explorer into ../dist, with the licence of every package that went into it.

import { readdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { build } from "esbuild";

const outdir = "../dist";
await rm(outdir, { recursive: true, force: true });
const { metafile } = await build({
  entryPoints: [{ in: "src/main.tsx", out: "app" }, "src/app.css", "src/index.html", "src/icon.svg"],
  loader: { ".html": "copy", ".svg": "copy" },
  outdir,
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  lineLimit: 200,
  legalComments: "none",
  banner: {
    js: "// Built from internal/gateway/explorer/web. The licences of the packages in it are in licenses.txt.",
  },
  metafile: true,
});

/** The bundled source files of each package, by its folder. */
const packages = new Map<string, string[]>();
for (const [input, { bytesInOutput }] of Object.entries(metafile.outputs[`${outdir}/app.js`]?.inputs ?? {}).sort()) {
  const folder = /^.*node_modules\/(@[^/]+\/)?[^/]+/.exec(input)?.[0];
  if (folder && bytesInOutput > 0) packages.set(folder, [...(packages.get(folder) ?? []), input]);
}

/** A package's licence file, or else the notices at the top of its source files. */
async function noticeOf(folder: string, sources: string[]): Promise<string> {
  const file = (await readdir(folder)).find((name) => /^licen[cs]e/i.test(name));
  if (file) return readFile(join(folder, file), "utf8");
  const texts = await Promise.all(sources.map((source) => readFile(source, "utf8")));
  const notices = new Set(texts.flatMap((text) => /^\/\/ Copyright.*\n(\/\/.*\n)+/m.exec(text)?.[0] ?? []));
  if (notices.size === 0) throw new Error(`${folder} has no licence notice`);
  return [...notices].join("\n").replace(/^\/\/ ?/gm, "");
}

const sections = ["The Keelstone explorer includes these packages.\n"];
for (const [folder, sources] of packages) {
  const { name, version, license } = JSON.parse(await readFile(join(folder, "package.json"), "utf8"));
  sections.push(`${name} ${version}: ${license}\n\n${await noticeOf(folder, sources)}`);
}
// The packages under the Apache licence ship only its short notice, and it asks that a full copy goes with them.
const typescript = new URL("LICENSE", import.meta.resolve("typescript/package.json"));
const apache = /Apache License.*END OF TERMS AND CONDITIONS/s.exec(await readFile(typescript, "utf8"))?.[0];
if (!apache) throw new Error(`${typescript} no longer holds the Apache licence`);
sections.push(`${apache}\n`);
await writeFile(join(outdir, "licenses.txt"), sections.join(`\n${"-".repeat(78)}\n\n`).replaceAll("\r", ""));
