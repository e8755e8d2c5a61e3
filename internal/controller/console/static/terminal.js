// This runs in the serial console's frame, and serial.js drives it.
import { Terminal } from "./xterm/xterm.mjs";

// A serial line cannot tell its guest a size, so this is the one that guests assume.
const screen = new Terminal({ cols: 80, rows: 24, scrollback: 5000, fontSize: 15, fontFamily: 'ui-monospace, "DejaVu Sans Mono", monospace', theme: { background: "#10161d" } });
let send, release;
let log = "";

screen.open(document.body);
screen.onData((keys) => send?.(keys));
screen.attachCustomKeyEventHandler((event) => {
  const leaves = event.ctrlKey && event.key === "]";
  if (leaves) release?.();
  return Boolean(send) && !leaves;
});

window.terminal = {
  write: (bytes) => screen.write(bytes),

  // showLog adds only what is new, if it can, so that the reader keeps their place.
  showLog(text) {
    const continues = log !== undefined && text.startsWith(log);
    if (!continues) screen.reset();
    screen.write(text.slice(continues ? log.length : 0).replaceAll("\n", "\r\n"));
    log = text;
  },

  // attach waits until the log has been drawn. That may hold a guest's old questions to its terminal, whose answers must not be typed now.
  attach({ toGuest, ready, leave }) {
    [log, release] = [undefined, leave];
    screen.write("", () => {
      if (release !== leave) return;
      send = toGuest;
      screen.focus();
      ready();
    });
  },

  detach() {
    send = release = undefined;
  },
};
