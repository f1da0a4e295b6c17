// How an operator's command learns that what it has changed is safe.
#include "node/node.h"
#include "node/primary.h"

namespace hitless::node {

std::optional<Node::Receipt> Node::TakeReceipt() {
  if (!primary()) return std::nullopt;
  gate().Mark();  // To call it safe is output like any other, which a mate must have before it is admitted.
  return Receipt{primary()->epoch(), primary()->latest()};
}

}  // namespace hitless::node
