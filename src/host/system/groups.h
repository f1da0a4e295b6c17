#pragma once

#include <sys/types.h>

#include <set>

namespace hitless::host {

// The group's members, and the users whose processes have it in some other way, as by systemd's SupplementaryGroups.
std::set<uid_t> UsersInGroup(gid_t id);

}  // namespace hitless::host
