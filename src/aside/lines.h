#pragma once

#include <absl/status/statusor.h>

#include <iosfwd>

#include "mailbox/aside_item.h"

// Set-aside messages outside the pair: as text for the operator, and in a file while no gateway can take them.
namespace hitless::aside {

using Item = mailbox::AsideItem;

const char* NameOf(Item::Reason reason);
// One line of JSON, with the payload in hexadecimal.
std::string Export(const Item& item);
absl::StatusOr<std::vector<Item>> Import(std::istream& lines);

}  // namespace hitless::aside
