// The list of ensembles.

import { createBadge } from "./dom.js";
import { formatCount } from "./format.js";
import { Table } from "./table.js";

const getLabel = (ensemble) => ensemble.name || ensemble.ensemble_id;
const getOwner = (ensemble) => ensemble.owner;

function describeMembers(ensemble) {
  return Object.entries(ensemble.state_counts)
    .map(([state, count]) => `${formatCount(count)} ${state}`).join(", ");
}

const COLUMNS = [
  { label: "Name", className: "name", getSortValue: getLabel, createContent: getLabel },
  { label: "Owner", className: "owner muted", getSortValue: getOwner, createContent: getOwner },
  {
    label: "State", className: "state", getSortValue: (ensemble) => ensemble.state,
    createContent: (ensemble) => createBadge(ensemble.state),
  },
  {
    label: "Members", className: "details", getSortValue: (ensemble) => ensemble.member_count,
    createContent: describeMembers,
  },
];

export function createEnsembleTable(selectEnsemble) {
  return new Table({
    idPrefix: "ensemble",
    columns: COLUMNS,
    getKey: (ensemble) => ensemble.ensemble_id,
    getSearchFields: (ensemble) => ({
      name: getLabel(ensemble), owner: ensemble.owner, state: ensemble.state,
      id: ensemble.ensemble_id,
    }),
    selectItem: selectEnsemble,
  });
}
