#pragma once

#include "mailbox/protocol.h"
#include "sctp/state/facts.h"

// An application may be the only witness that a node's state is old, and it may be lying. So gateways seal what they
// tell it, and it hands that back as its proof.
namespace hitless::mailbox {

// By the lineage's secret, which any copy of that lineage has. It holds only for the one to whom it was given.
frame::Seal SealOf(const frame::MailboxVoucher& voucher, const sctp::Secret& secret, const std::string& application,
                   InstanceId instance, WorkerId worker);
// By a key of the pair's, because it is another lineage that has to check it.
frame::Seal SealOf(const frame::LineageVoucher& voucher, const sctp::Secret& key, const std::string& pair);

bool SealsMatch(const frame::Seal& a, const frame::Seal& b);

}  // namespace hitless::mailbox
