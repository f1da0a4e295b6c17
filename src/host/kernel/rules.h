#pragma once

#include "host/kernel/config.h"
#include "host/kernel/kept_tables.h"

namespace hitless::host::kernel {

// They keep the host from answering in the gateway's place, whether that runs, is frozen or is dead. The fence does
// the same on its own interfaces, where no firewall can undo it. These are for every other way out, such as a tunnel,
// and for a host without BPF.
OutputRules RulesOfNode(const Config& config);

// Those that a machine with bird needs even while it holds no side.
OutputRules RulesOfRoutingDaemon(uint16_t port);

}  // namespace hitless::host::kernel
