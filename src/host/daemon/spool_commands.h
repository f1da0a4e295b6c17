#pragma once

#include "host/admin/server.h"
#include "host/daemon/daemon.h"
#include "host/spool/spool_thread.h"

namespace hitless::host {

// For the export of a spool that is not on the disk. The request is {"id": NUMBER, "from": BLOCK}. The reply is an
// encoded spool::Excerpt.
AdminReply ExcerptSpool(SpoolThread& spools, const AdminRequest& request);
// For any export. The request is {"after": SERIAL}. The reply is the next piece of what has been released, as an
// encoded mailbox::ReleasePieceRestated, and is empty after the last.
AdminReply ListReleases(Daemon& daemon, const AdminRequest& request);
// Likewise for any export. The reply is an encoded list of every mailbox::Seal that this node knows.
AdminReply ListSeals(Daemon& daemon);
// The request is {"machine": NAME}. It has taken effect once /status no longer names that machine.
AdminReply GiveUpMachine(Daemon& daemon, const AdminRequest& request);

}  // namespace hitless::host
