import { readFileSync } from "node:fs";

/** For a file that is replaced while an auditor runs. If it is missing or half copied, its last value stands. */
export function watched<T>(path: string, read: (content: Buffer) => T, log: (message: string) => void): () => T {
  let content = readFileSync(path);
  let value = read(content);
  let failure = "";
  return () => {
    try {
      const now = readFileSync(path);
      if (!now.equals(content)) [value, content] = [read(now), now];
      failure = "";
    } catch (error) {
      if (String(error) !== failure) log(`going on with the earlier ${path}: ${String(error)}`);
      failure = String(error);
    }
    return value;
  };
}
