#pragma once

#include "host/admin/server.h"
#include "host/spool/spool_thread.h"

namespace hitless::host {

// For the export of a spool that is not on the disk. The request is {"id": NUMBER, "from": BLOCK}. The reply is an
// encoded spool::Excerpt.
AdminReply ExcerptSpool(SpoolThread& spools, const AdminRequest& request);

}  // namespace hitless::host
