// Transfers the part of a catalog that does not fit into a table, handover or list reply.
#pragma once

#include <functional>

#include "protocol/context/node_context.h"

namespace parareal {

// Whether this node or the sender is a compute node. They then exchange only the active runs.
bool involves_compute_node(const NodeContext& context, const pb::Envelope& message);
// Merges the runs of `message.rumors()`, and spreads them unless the message is a reply.
void merge_summaries(NodeContext& context, const pb::Envelope& message);

void serve_catalog_pages(NodeContext& context);

// Wraps the handler of a call whose reply may have a `catalog_cursor`. `handler` gets that reply,
// and merges its runs, once all later pages are merged; it gets nullptr if a page does not arrive.
// The catalog then has every run that the peer's had when it replied.
Messenger::ReplyHandler await_catalog_pages(NodeContext& context, Messenger::ReplyHandler handler);

}  // namespace parareal
