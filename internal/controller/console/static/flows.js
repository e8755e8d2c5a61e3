import { get, path } from "./api.js";
import { badge, card, code, duration, el, empty, link, moment, muted, number } from "./dom.js";
import { liveWhileRunning, numeric, table } from "./live.js";
import { ruleText } from "./rules.js";

// Each refresh asks all of the tenant's hosts, so this panel is slower than the others.
export function flowsCard(tenant, name) {
  const load = () => get(path`/tenants/${tenant}/vms/${name}/flows`, { limit: 25 });
  return card("Flows", muted("live connections, and refusals of the last hour"), liveWhileRunning({ load, draw: (flows) => draw(tenant, flows), everyMS: 5000, waitsMS: 3000 }));
}

function draw(tenant, { connections, total_connections, refusals, total_refusals, gaps }) {
  const rule = (match) => match && el("div", {}, link(path`/tenants/${tenant}/groups/${match.group}`, match.group_name), " ", code(ruleText(match.rule)));
  const ends = [
    { title: "Traffic", cell: (flow) => [`${flow.direction} `, code(flow.traffic)] },
    { title: "Peer", cell: (flow) => [flow.peer_vm && [link(path`/tenants/${tenant}/vms/${flow.peer_vm}`, flow.peer_name), " "], flow.dns_names && `${flow.dns_names.join(", ")} `, code(flow.peer)] },
    { title: "Source port", cell: (flow) => [code(String(flow.source_port)), flow.public && muted(` public ${flow.public}`)] },
  ];
  const connectionColumns = [
    { title: "Connection", cell: (flow) => (flow.allowed ? badge(flow.state, flow.state === "established" && "good") : badge("cut", "bad")) },
    ...ends,
    { title: "Idle", cell: (flow) => duration(flow.idle_seconds * 1000) },
    { title: "Admitted by", cell: (flow) => (flow.egress || flow.ingress ? [rule(flow.egress), rule(flow.ingress)] : muted(flow.reason)) },
  ];
  const refusalColumns = [
    { title: "Refused", cell: (refusal) => el("time", {}, moment(refusal.at)) },
    ...ends,
    numeric("Packets", (refusal) => refusal.packets),
    { title: "Reason", cell: (refusal) => refusal.description },
  ];
  return [
    gaps.map((gap) => el("p", { class: "more" }, badge("gap", "warn"), " ", gap)),
    list(connectionColumns, connections, total_connections, "No live connection was found."),
    list(refusalColumns, refusals, total_refusals, "No refusal was found."),
  ];
}

function list(columns, rows, total, none) {
  return el("div", {},
    rows.length > 0 ? table(columns, rows, (row) => [row.direction, row.traffic, row.peer, row.dns_names, row.source_port, row.reason].join(" ")) : empty(none),
    total > rows.length && el("p", { class: "muted more" }, `These are the latest ${rows.length} of ${number(total)}.`));
}
