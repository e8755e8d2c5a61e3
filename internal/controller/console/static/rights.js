// These decide which buttons are shown. The controller decides what a token may do.
import { identity } from "./api.js";

export const isOperator = () => identity()?.role === "operator";

// An identity with no id was guessed during an outage, so its rights are unknown. A token that is limited to tasks is a program's, and only looks.
export const mayWrite = () => Boolean(identity()?.id) && !identity().read_only && !identity().allow;
export const mayOperate = () => mayWrite() && isOperator();
export const mayEditTenant = () => mayWrite() && !identity().groups;
export const mayEditGroup = (id) => mayWrite() && (identity().groups?.includes(id) ?? true);
// A snapshot goes by the groups that its VM had.
export const mayEditVM = ({ groups = [] }) => mayEditTenant() || (groups.length > 0 && groups.every(mayEditGroup));
