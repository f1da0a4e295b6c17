#pragma once

#include <absl/status/statusor.h>

#include <iosfwd>

#include "mailbox/aside_item.h"

// Set-aside messages outside the pair: as text for the operator, and in a file while no gateway can take them.
namespace hitless::aside {

using Item = mailbox::AsideItem;

const char* NameOf(Item::Reason reason);

// Each line says where it stands in its export, so that an export that was cut off between two lines shows it.
struct Place {
  uint64_t line = 0;   // from 1
  uint64_t lines = 0;  // at least; a later line may know of more
};
// One line of JSON, with the payload in hexadecimal.
std::string Export(const Item& item, std::optional<Place> place = std::nullopt);
// Reads such lines, or the export of a spool. `passed_over` counts what that has beside whole messages and sends.
// It refuses input that has no message, or that was cut off.
absl::StatusOr<std::vector<Item>> Import(std::istream& lines, size_t* passed_over = nullptr);

}  // namespace hitless::aside
