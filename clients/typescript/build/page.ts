// Builds the user's page as one file, and prints it.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { buildSync } from "esbuild";

/** Left unminified, so that whoever saves the page can read what it does. */
function bundleScript(): string {
  const { outputFiles, metafile } = buildSync({
    entryPoints: ["src/page/main.ts"],
    bundle: true,
    format: "esm",
    target: "es2022",
    charset: "utf8",
    metafile: true,
    write: false,
  });
  const foreign = Object.keys(metafile.inputs).filter((path) => !/^src\/(page|verifier)\//.test(path));
  assert.deepEqual(foreign, [], "the page must hold no third-party code");
  return `\n${outputFiles.map(({ text }) => text).join("")}`;
}

/**
 * It keeps the compressed page within two round trips of TCP's slow start. The bundler drops most comments already,
 * and these are the rest.
 */
function tightened(code: string): string {
  return code
    .replace(/^ *\/\*(?:(?!\*\/)[^])*\*\/\n/gm, "")
    .replace(/^ +\/\/ .*\n/gm, "")
    .replaceAll("/* @__PURE__ */ ", "")
    .replace(/^(?: {2})+/gm, (indent) => "\t".repeat(indent.length / 2));
}

function hashSource(text: string): string {
  return `'sha256-${createHash("sha256").update(text).digest("base64")}'`;
}

const script = tightened(bundleScript());
const style = tightened(`\n${readFileSync("src/page/page.css", "utf8")}`);
const policy = [
  "default-src 'none'",
  `script-src ${hashSource(script)}`,
  `style-src ${hashSource(style)}`,
  // Only the empty icon, which keeps browsers from asking the server for one.
  "img-src data:",
  // A saved copy must reach whichever proof server the user's link names.
  "connect-src 'self' https: http://127.0.0.1:* http://localhost:*",
  "base-uri 'none'",
  "form-action 'none'",
  "require-trusted-types-for 'script'",
  "trusted-types 'none'",
];

process.stdout.write(
  readFileSync("src/page/page.html", "utf8")
    .replace("{{policy}}", policy.join("; "))
    .replace("<!-- style -->", () => `<style>${style}</style>`)
    .replace("<!-- script -->", () => `<script type="module">${script}</script>`),
);
