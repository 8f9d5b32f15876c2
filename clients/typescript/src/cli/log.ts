import type { Writable } from "node:stream";

const MOST_UNREAD_BYTES = 4 << 20;

/** Node queues what a pipe's reader has not taken, without limit. Dropped lines are counted in their place. */
export function logTo(stream: Writable): (message: string) => void {
  let dropped = 0;
  stream.on("error", () => undefined);
  return (message) => {
    if (stream.writableLength > MOST_UNREAD_BYTES) {
      dropped++;
      return;
    }
    if (dropped > 0) stream.write(`${dropped} lines were dropped, since nobody was reading\n`);
    dropped = 0;
    stream.write(`${new Date().toISOString()} ${message}\n`);
  };
}
