#pragma once

#include <iosfwd>
#include <vector>

#include "aside/store.h"

// What the operator can do with the messages that are set aside. Each command is for the messages with these names, or
// for all if there are none. A name that is not there is an error, and nothing is done then.
namespace hitless::aside {

absl::Status List(const Store& store, const std::vector<std::string>& names, std::ostream& out);
absl::Status Export(const Store& store, const std::vector<std::string>& names, std::ostream& out);
// Takes what Export has written, perhaps on another machine.
absl::Status Import(Store& store, std::istream& in, std::ostream& out);
absl::Status Feed(Store& store, const std::vector<std::string>& names, std::ostream& out);
absl::Status Drop(Store& store, const std::vector<std::string>& names, std::ostream& out);

}  // namespace hitless::aside
