#include "host/version.h"

namespace hitless::host {

[[gnu::weak]] std::string_view Commit() { return {}; }

std::string Version() { return Commit().empty() ? HITLESS_VERSION : HITLESS_VERSION "+" + std::string(Commit()); }

}  // namespace hitless::host
