import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium, type Browser } from "playwright-core";

export function launchOptions() {
  const executablePath = process.env.PATH?.split(delimiter)
    .map((folder) => join(folder, "chromium"))
    .find(existsSync);
  assert.ok(executablePath, "chromium is not on PATH");
  // Playwright passes --no-sandbox unless told otherwise. Only root needs it.
  return { executablePath, chromiumSandbox: process.getuid?.() !== 0, args: ["--disable-background-networking"] };
}

export function launchChromium(): Promise<Browser> {
  return chromium.launch(launchOptions());
}
