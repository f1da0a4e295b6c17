#include "host/system/groups.h"

#include <grp.h>
#include <pwd.h>

#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>

namespace hitless::host {
namespace {

// See proc(5). The effective user is the second of four.
std::optional<uid_t> UserIfInGroup(const std::filesystem::path& process, gid_t id) {
  std::ifstream status(process / "status");
  std::optional<uid_t> user;
  for (std::string line; std::getline(status, line);) {
    std::istringstream words(line);
    std::string label;
    words >> label;
    if (uid_t real = 0, effective = 0; label == "Uid:" && words >> real >> effective) user = effective;
    if (label != "Gid:" && label != "Groups:") continue;
    for (gid_t each = 0; words >> each;) {
      if (each == id) return user;
    }
  }
  return std::nullopt;
}

}  // namespace

std::set<uid_t> UsersInGroup(gid_t id) {
  std::set<uid_t> users;
  const group* const entry = getgrgid(id);
  for (char** name = entry ? entry->gr_mem : nullptr; name && *name; ++name) {
    if (const passwd* const member = getpwnam(*name)) users.insert(member->pw_uid);
  }
  if (id == 0) return users;  // Many a process keeps root's group only by neglect.
  std::error_code ignored;
  for (const auto& process : std::filesystem::directory_iterator("/proc", ignored)) {
    if (const std::optional<uid_t> user = UserIfInGroup(process.path(), id)) users.insert(*user);
  }
  return users;
}

}  // namespace hitless::host
