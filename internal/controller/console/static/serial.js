// The serial console. Its terminal is in a frame, which alone has the looser content policy that the terminal needs.
import { get, ownToken } from "./api.js";
import { badge, buttons, card, el, link, morph } from "./dom.js";
import { live } from "./live.js";
import { mayEditVM } from "./rights.js";
import { hasDisk } from "./snapshots.js";
import { vmRoute } from "./vm-actions.js";

export function serialView(tenant, id) {
  const route = vmRoute({ tenant, id });
  const frame = el("iframe", { class: "terminal", src: "terminal.html", title: "The VM's serial console" });
  const opening = new Promise((resolve) => frame.addEventListener("load", () => resolve(frame.contentWindow.terminal)));
  const [name, controls, ending] = [link(route, id), buttons(), el("p", { class: "error", role: "alert", hidden: true })];
  // The stage is "log" while only earlier output is shown, then "connecting", then "connected".
  let [stage, vm, socket] = ["log"];

  function enter(next, why = "") {
    stage = next;
    Object.assign(ending, { textContent: why, hidden: !why });
    drawControls();
  }

  function drawControls() {
    const button = stage === "log" ? el("button", { class: "action primary", click: connect }, "Connect") : el("button", { click: disconnect }, "Disconnect");
    morph(controls, badge(stage === "log" ? "output only" : stage, stage === "connected" && "good"), mayEditVM(vm) && hasDisk(vm) && button);
  }

  function disconnect(event) {
    if (event?.detail > 1) return;
    socket?.close();
    socket = undefined;
    enter("log");
  }

  async function connect({ detail: clicks }) {
    if (clicks > 1) return;
    enter("connecting");
    const terminal = await opening;
    const own = new WebSocket(`/v1${route}/console`, ["palisade.console", `palisade.token.${ownToken()}`]);
    const end = (why) => socket === own && stage !== "log" && enter("log", why);
    socket = Object.assign(own, { binaryType: "arraybuffer" });
    own.onmessage = ({ data }) => {
      if (typeof data !== "string") return terminal.write(new Uint8Array(data));
      const { opened, ended } = JSON.parse(data);
      if (ended) end(`The session has ended: ${ended.message}`);
      if (!opened) return;
      terminal.attach({
        // The terminal stays attached while the socket is closing.
        toGuest: (keys) => own.readyState === WebSocket.OPEN && own.send(keys),
        ready: () => stage === "connecting" && enter("connected"),
        leave: () => controls.querySelector("button").focus(),
      });
    };
    own.onclose = async () => {
      if (socket === own || !socket) terminal.detach();
      // A browser hides why a handshake was refused, and a plain request is told.
      const refusal = stage === "connecting" && (await get(`${route}/console`).catch((error) => error)).message;
      end(refusal || "The connection to the controller was lost.");
    };
    // The frame's page is hidden when the user leaves this view, or signs out.
    frame.contentWindow.addEventListener("pagehide", () => own.close());
  }

  async function load() {
    vm = await get(route);
    name.textContent = vm.name;
    drawControls();
    const { text } = stage === "log" ? await get(`${route}/console-log`) : {};
    if (stage === "log" && text !== undefined) (await opening).showLog(text);
    return {};
  }

  return card(["Console of ", name], controls, live({ load, draw: () => [] }), ending, frame,
    el("p", { class: "muted more" }, "Connecting ends anyone else's session. Every key then goes to the guest, until Ctrl-] gives the keyboard back. Leaving logs nobody out."));
}
